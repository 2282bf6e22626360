# TL3i. A script's children escaped a `flock` that it had left to another process

A shell opens a file, has `flock` lock it, and starts two jobs, of which one keeps the descriptor. Then it closes the file or exits.
When the lock was lost later, the other job wrote over the next holder's record.

**The cause.** The shell was no taker, and a [search](../lock-families.md) finds only those who still have the open file. Its close proved that it had had the lock,
but counted only once that was in doubt. And a head that had left was kept only in the daemon's memory.

**The fix.** The opener of a `flock` becomes a head at each close, and its part ends with that close. An inspection could already lead to the same state.
So the opener itself is not fenced, and nor are its children from before the lock or after the close.
Since version 5 the recovery table's `Left` entry has the opener and the time, and it outlasts the mount. The next daemon uses it only for a lock that was still held.
For a lost one it would repeat the members' errors at each reload.

**What we left**, after reading the code and without trying it:

| rule | why not |
| --- | --- |
| Every closer becomes a head (TL3j) | Each command of a locked script closes the descriptor. They would push the taker out of the 16 exited heads that a family keeps, and each would need an entry. Their earlier children bear no mark of theirs either. |
| The opener of an `fcntl` lock too (TL3j) | Until an inspection, a node cannot tell an open file's lock from a process's own. A server's other children would be fenced for one worker's lock. |
| Keep a lost lock of an ended mount that no process has (TL3k) | The kernel reports no last close after the mount's end, so nothing tells a descriptor in a socket from a closed one. Its user's calls would be inspected for ever. |

A way to TL3j may be to ask whether the closer has children, and to search at once if so.

**Tests.** `an_opener_that_left_a_flock_before_its_loss_keeps_its_children_in_the_family`, the `opener` shapes of `families_of_every_shape.py`, and case TL3i.
The simulator's oracle no longer excuses an opener's descendants. Without the fix it then fails seed 34, alone of the first 600.
