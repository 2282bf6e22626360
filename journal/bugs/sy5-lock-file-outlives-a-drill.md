# SY5. A lock file that was held during `follow` never ended

Found by an independent check.

## How it showed

A process held `dovecot-uidlist.lock` when a drill ended, and then exited. After the promotion that mailbox stayed locked. If the follower had to remove the folder, the volume stayed `incomplete`.

## Cause

The call that gives a lock file up changes its access time, so the standby refused it with `EROFS`. The route does not send it again.

## Fix

A standby lets that call through, if the file is a lock.

`follow` also ignored a failure of the call that waits for writes which have returned. It now repeats that call, and fails if the volume does not answer.

## Test

`a_lock_file_that_is_held_when_the_standby_begins_ends_with_its_holder`.
