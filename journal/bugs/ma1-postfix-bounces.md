# MA1, NL7. Postfix bounced accepted mail after a short fault, or at a quota

Found by the independent tests of mail software and of the clients at 1156deb3.

## How it showed

A cut of 6 s or a crash of the daemon lost 1 to 5 accepted messages, with `dsn=5.3.0, status=bounced`. A volume that another user had filled gave `dsn=5.2.2`.

## Cause

Postfix's `virtual` puts a message off if it cannot make the file, but takes most errors from `write`, `fsync` and `close` as permanent. The manual said that Postfix needed no setting.

## Fix

The example's filter makes the statuses 5.2 and 5.3 temporary. The first proposal covered only 5.3.0, and so missed the quota. We did not add Postfix to `fail_stop`, which does nothing for `EDQUOT` or `ENFILE`.
A second filter does the same for LMTP, where it also covers an unknown user and a loop.

## Cost

Mail for a user who is over their own quota, or whom Postfix lists and Dovecot does not, bounces only when the queue's lifetime ends.

## Test

Cases MA1d to MA1i fail each of nine steps with each of eight errors, in Postfix, Exim, OpenSMTPD, and Dovecot with Maildir, mdbox and Sieve. Only Postfix bounced with the old examples.
The injection does not reach the writes that OpenSMTPD makes through stdio. Cases MA1a to MA1c use real faults, which must meet a write, so they are `timed`.
