# MB1. At a quota of bytes, users cannot open or delete their mail

Found by an independent check of [ML12's fix](ml12-quota-reuses-uids.md).

## How it showed

A user had new mail, and her volume was over its quota. With Dovecot 2.3 and 2.4, every `SELECT`, every `RCPT` and `doveadm expunge` was killed, and so was POP3 with 2.3. Release 0.6 served the same commands, though in a longer run it refused her ninth deletion.

## Cause

To open a folder that has changed, Dovecot appends about 100 bytes to `dovecot.index.log`, under its lock file. Once that needs a new block, each attempt is killed at the same write. With 0.6 it got `EDQUOT`, and went on.

## Fix

The holder of a lock file may write into a reserve beyond the quota: 1% of it, and at least 1 MiB. Its node says so in a flag that calls already had, from version 6 on.
A message's text is written without a lock, so a delivery is still refused. Once the reserve is used up the worker is killed as before, and so ML12 stays fixed.

- We did not spare that write from the kill. ML12's table has the result: with a kill only for `dovecot-uidlist`, 3 of 934 messages were lost. So the kill stays.
- A reserve that begins at the quota would not help a volume whose quota has been lowered. So it begins at the least usage since the quota was set or the primary began, if that is more.
- A limit on the size of each write would add nothing to that bound.

## Test

Case MB1, and `only_the_holder_of_a_lock_file_may_write_past_the_quota_and_only_into_the_reserve`.
Case ML12a no longer met a refusal, so it now uses the reserve up before each copy. It still demands that a worker is killed, and judges the UIDs as before.

## Cost

Any user can pass the quota by the reserve, by making a lock file, and can so use it up for the others. Each takeover of a volume that is over its quota gives it another. Full disks have no reserve.
A write that is not logged looks through its shard's lock files.
