# E11. One user's open files stopped all locking on a node

Found by the review of 3d6dfa5, in its part on the engine.

## How it showed

With 99 processes of 1,000 descriptors each, another user's lock gave `ENOLCK`, even in another volume.

## Cause

Open files, locks and unstable writes took their slots of the recovery table from one pool, and anyone could empty it.

## Fix

Open files stop taking slots when half the table is in use. The next eighth is for anyone's locks and writes, and the
one after that only for writes and for users with about a thousand locks or fewer in the shard. An open file that has no
slot gets one when it is locked, and the table keeps the greatest handle among the rest, so that fences still cover them
after a restart.

## Test

`neither_open_files_nor_one_users_locks_keep_another_user_from_locking` and
`a_restart_fences_the_handles_that_the_table_had_no_room_for` in `engine/src/writers/tests.rs`. The review's case now
passes.

## Cost

Beyond 65,536 open files on a node, where it was 98,304, a restarted daemon does not know that the rest are open, so one
that has been removed can be reclaimed. Someone who commands many user ids can still use up the slots for locks. The
greatest handle is a new entry, at version 2.

## Attack

A second review read the fix, and found nothing.
