# MB1. At a quota of bytes, users cannot open or delete their mail

Found by an independent check of [ML12's fix](ml12-quota-reuses-uids.md).

## How it showed

A user had new mail, and her volume was over its quota. With Dovecot 2.3 and 2.4, every `SELECT`, every `RCPT` and `doveadm expunge` was killed, and so was POP3 with 2.3. Release 0.6 served the same commands, though in a longer run it refused her ninth deletion.

## Cause

To open a folder that has changed, Dovecot appends about 100 bytes to `dovecot.index.log`, under its lock file. Once that needs a new block, each attempt is killed at the same write. With 0.6 it got `EDQUOT`, and went on.

## Fix

Where lock files are used, the last 1% of the quota is a reserve for the writes of their holders. The holder's node says so in a flag that calls already had, from version 6 on.
A message's text is written without a lock, so a delivery is refused first. Once the reserve is used up the worker is killed as before, and so ML12 stays fixed.

| option | why not |
| --- | --- |
| Spare that write from the kill | ML12's table has the result: with a kill only for `dovecot-uidlist`, 3 of 934 messages were lost. |
| A reserve beyond the quota, or beyond the usage if that is more | We built this first, and an independent check replaced it. It broke the promise that a change over a quota fails, and each takeover renewed it, so the excess had no bound. |
| A fixed reserve beyond the quota | It has a bound, but breaks the same promise. |
| A reserve in every volume | Programs without lock files would lose 1% for nothing. |

## What is left

A volume whose quota is set below its usage has no reserve, since every new block there is over the quota. Case MB1 does that, and stays an expected failure.

## Test

Case MB1f, and `only_the_holder_of_a_lock_file_may_use_the_reserve_and_nobody_passes_the_quota`.

## Cost

Any user can make a lock file, and so begin the reserve or use it up. A new primary does not keep it until a lock file is made. Full disks have no reserve.
Every write waits for the primary from 16 MiB before the reserve. A write that is not logged looks through its shard's lock files.
