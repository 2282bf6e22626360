# SH3. A holder that had lost its lock file removed the next holder's

The independent test of sharing between machines found this at 1156deb3.

## How it showed

A held a lock file, and was cut off. B took the lock. A got `EIO`, and released its lock with `unlink`. C then took the lock beside B, and one of their two synced updates was lost.

## Cause

Anybody could remove a lock file, and its holder was not told. A's fence had been used up by its write.

## Fix

The primary gives `EBUSY` to anyone but the holder who would remove, move or replace a lock file whose holder lives (`refuse_override`).
A node marks a dead holder's file by an access time of -1 s, so a program's `utimensat` could also end a lock, or revive a dead one. It no longer can.

The finding proposed to remember each lost lock file, and to fail its maker's `unlink`. That would have left [MA6](ma6-wrong-date-breaks-locks.md).
To fence the holder instead of refusing the caller would need a new message, and a wait for the holder's node.

## Cost

A hung holder must be killed, since its lock can no longer be broken. A process cannot leave the removal to a child, as a shell does with `rm`.
Each removal of a lock file costs the primary one more lookup.

## Test

`nobody_else_can_take_a_lock_file_from_its_live_holder` and `a_holder_that_has_lost_its_lock_file_does_not_take_away_the_next_holders` in the engine, and the case SH3.
Three older tests had one process override another's lock file. They now expect the refusal, or let the holder end first.
