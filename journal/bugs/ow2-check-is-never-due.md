# OW2. With `verify_days`, erased mail could stay in the repository without limit

An independent check erased a user of a volume whose mail lives for 8 days, with `verify_days = 14`. After 60 days the backup from before the erasure was still kept.

A check began only once an object of the newest backup had gone unread for `verify_days`. No object lived that long, so no later backup was ever checked whole, and `prune` keeps the last one that is.

A check is now also due once its last target, or the last thorough backup, is that old. Such a volume is therefore read once in each period, like any other.

The test is `a_check_is_due_after_its_period_although_every_object_is_younger`.
