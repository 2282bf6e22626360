# P6. A process's exit is missed, so that its locks stay

Found by the review of 3d6dfa5, in its part on the daemon.

## How it showed

A lock holder was killed just as a shard accepted a connection of its own. A waiter on another node was still waiting 10 s later,
and got the lock when an unrelated process exited.

## Cause

A lookup that found the process dead took its pidfd out of the epoll set, and queued the exit. Nothing then made the set
readable, so the dispatcher did not look at that queue.

## Fix

The pidfd stays in the set, under a reserved key, until the exit has been reported.

## Test

`processes::an_exit_that_a_lookup_finds_first_still_wakes_the_daemon`, in the tests of `fuse`. The review's case P6 passes.

## Cost

None.

## Attack

A second review read the fix, and found nothing.
