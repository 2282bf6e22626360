# L12a. A user keeps other users' lock waiters asleep after a crash

Found by the review of 3d6dfa5, in its part on the library.

## How it showed

A process under the library waited for a lock when its daemon was killed. It still slept after the lock had been free for 10 s.

## Cause

The kernel wakes one waiter of the dead daemon's robust futex, and that one must wake the rest. Any user could wait first and wake nobody.

## Fix

When the supervisor closes the dead daemon's logs, it wakes each slot in which a thread sleeps. That thread sees that the daemon is
dead, and goes on waiting through the mount.

## Test

`closing_the_log_of_a_dead_daemon_wakes_its_waiters` (`shm`) fails without the fix. The review's case passes.

## Cost

None. If the supervisor is killed as well, or is of release 0.2, nobody has the logs, and a hostile user can still keep asleep a waiter
that has 0.2's library. The present library looks at its daemon every 20 ms by itself (L12b).

## Attack

A second review reran the original case, which passed.
