# EX1. Dovecot dropped a waiting `EXPUNGE` or `STORE`

Found by the independent study of [T3](t3-expunge-left-its-message.md) at 1156deb3.

## How it showed

With no fault, 7 of 12,915 commands answered OK and had no effect. On a tmpfs without emberfs, 13 of 67,774 did.

## Cause

The command writes its request to the index's log, and waits for `dovecot-uidlist.lock`. An `APPEND` gets that lock first, leaves the request undone, and rewrites `dovecot.index` as if it were done. We had guessed at a lost write or a lock with two holders.

## Fix

The examples set `mail_index_rewrite_min_log_bytes` and `mail_index_rewrite_max_log_bytes` to 2M. Dovecot then rewrites the index when it rotates the log, where it does check. The study lost none of 90,946 commands with them.
From reading, a small window stays in a folder that has had nothing but 2 MiB of log from appends. Only Dovecot can close that.

The examples also set `mail_fsync = always`. With `optimized`, the test of mail software saw a cut undo two confirmed expunges and a flag, and with `always` none in 60 faults.

## Cost

Opening a mailbox replays up to 1 MiB of log, and each change of an index waits for a commit. We measured neither. The published figures for Dovecot are from before this change.

## Test

Cases EX1a and EX1b pause the worker between its request and its lock. No case of the project shows the effect of `mail_fsync`.
