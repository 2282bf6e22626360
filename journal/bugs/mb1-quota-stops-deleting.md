# MB1. At a quota of bytes, users cannot open or delete their mail

Found by an independent check of [ML12's fix](ml12-quota-reuses-uids.md). It is open.

## How it showed

A user had new mail, and her volume was over its quota. With Dovecot 2.3 and 2.4, every `SELECT`, every `RCPT` and `doveadm expunge` was killed, and so was POP3 with 2.3. Release 0.6 served the same commands, though in a longer run it refused her ninth deletion.

## Cause

To open a folder that has changed, Dovecot appends about 100 bytes to `dovecot.index.log`, under its lock file. Once that needs a new block, each attempt is killed at the same write. With 0.6 it got `EDQUOT`, and went on.

## What we considered

- Sparing that write. ML12's table has the result: with a kill only for `dovecot-uidlist`, 3 of 934 messages were lost. So the kill stays.
- A bounded reserve above the quota for the holders of lock files. That should work, but the primary would have to learn who holds one, and a quota would no longer be exact. We have not built it.

## Test

Case MB1, an expected failure.
