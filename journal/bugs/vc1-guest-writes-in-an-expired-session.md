# VC1. After a pause that its clock had missed, a guest's next change gave `EIO`

Found by the independent test of the core at 270774ff.

## How it showed

A virtual machine without a copy was paused for 5 s with its clock stopped. A process that had synced everything then wrote, got `EIO` and was fenced, in 10 of 10 pauses.

## Cause

A node holds its changes back after a pause only if its clock shows one. The guest sent the change in its expired session, and so could not know its outcome.

## Fix

A primary remembers, for each node's last session that it has ended, the first call that it had not taken, and says so with the session's end. If all of a guest's unanswered changes are later than that,
and were first sent to this primary, they go back to the queue. They do not if the node has a lock or a leased write in the volume, or if one of them is guarded, timed out or abandoned.

## Cost

One more message in version 4. The error remains before `finalize`, if the volume changes its primary during the pause, or if another process on that node has a lock in the volume (VC1r).

## Test

Case VC1, and three tests in the engine's `guests.rs`. The first is `a_change_just_after_a_pause_that_the_clock_has_missed…`, and the others check that no change is made twice or without its lock.
