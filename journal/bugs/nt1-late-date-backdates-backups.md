# NT1. A late date backdated backups, and the schedule then pruned the good ones

Found by the second independent test of the operator's tools at 1156deb3.

## How it showed

The replica that took a volume's backups restarted with its date two hours behind, and mail was then deleted. Each new backup was dated 1 ms after the last good one,
so `restore --at` a time before the deletion brought back none of 30 messages. The schedule found each backup too old and ordered the next at once. Its pruning removed the good backup within 94 s.

## Cause

`Lock::take` compared the node's clock with the store's only for a date that was ahead. The scheduler knew of its last backup only by that date.

## Fix

A node that is over a second behind the store takes the store's date. Beyond 15 minutes it refuses, as S3 does, and the next attempt goes to another copy.
We first meant to take the store's date at any skew. But if the store is the wrong one, a date far in the future passes to every later backup.
Mirroring the old limit of 15 minutes would not have been enough either: a date that was ten minutes late lost the same 30 messages.

After a scheduled backup has succeeded, the scheduler orders no other until an interval after that order, by the monotonic clock.

## Cost

If the store's clock is over 15 minutes ahead of every node's, backups fail, with an error that gives both times. If it is less far ahead, backups are dated that much late.
A scheduled backup that a node refuses is a minute late.

**What remains.** A node and a store that are late together still backdate a backup.

## Test

Cases NT1a, NT1b and NT1c, and `a_clock_that_is_behind_does_not_date_a_backup`.
