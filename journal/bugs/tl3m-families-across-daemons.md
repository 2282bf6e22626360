# TL3m, TL3j, TL3k and NL2g. Members that a node forgot

Four ways were left for a member of a lost lock's [family](../lock-families.md) to escape its fence.

## TL3m: the next daemon guessed the family

The simulator's `--forking` seeds 2625 and 2844 crashed a daemon after a taker's error and before the search that fences its children. Those children then wrote.
Reading the code showed three causes, of which only the first was known.

- The next daemon ended a told taker's part at time 0, or each reload would have repeated its members' errors.
- The last close of the lock's file cleared its entry, although no search had ended.
- The entry of a lost lock whose taker had exited named nobody.

**The rule: the next daemon gets the same family.** A lock keeps an entry until its family has ended. Each head that an inspection could not find again has an entry too (`fencing/heads.rs`), which is written before its close is answered.
That replaces the special case for a `flock`'s opener. The entry also says until when a search has fenced that head's descendants, so they get no second error.
Whatever is not stored yet errs towards a needless error. For example, a taker that another shard told in the last second counts as told when its daemon ended.

We considered an entry for each member and lock. It would be exact, but a crowd of members would fill the table. We also considered counting any later fence as the fence for this lock. That misses a process that is sent the lock afterwards.

## TL3j: a sharer that had left

We first planned to ask whether a closer has children. `/proc/PID/task/TID/children` is missing from some kernels, our own among them, and a scan of `/proc` for each close is too slow.
Making every closer a head would give a server with 10,000 workers as many heads and entries.

The node already had the answer. A child is born with its parent's descriptors, so a child that lacks the lock's has closed it, and the node has seen that close and read its parent.
That evidence counted only while the lock was in doubt. It now counts at all times.

For an `fcntl` lock the closer may never have shared it, since the lock may be the taker's own. Its children's calls therefore wait for one inspection of the taker, which can tell.
After a restart of the whole node nothing can tell, and they get a needless error.

With that, the simulator's stricter oracle failed seeds 3328 and 3685 of 2,000. In both a sharer had exited before a restart, and its orphan wrote through a descriptor that the sharer had opened.
The next daemon took the sharer for alive, since its exit had yet to be reported. It now asks.

An independent attack with 18 more shapes found that the next daemon missed such a sharer's orphan altogether, since only the old daemon knew its parent. A closer that has no mark now gets its parent's.
It also had a grandchild write that was born after every head in its line had closed the file. That is by design: nobody joins then.

Two cases are left. If the sharer exits before its child's close, that child is an orphan without a mark (TL3h). If the daemon restarts between the parent's close and the child's, nothing shows the parent (TL3n).
We sketched three fixes for TL3n, and built none. An entry for each close lets one server's workers use up its user's locks. Counting any closer's parent as a head would make init one.
A search at each reload finds the child, but would then have to fence every sharer that closes the file later.

The old test of TL3j left out the child's close, which no kernel does. Its replacement has both orders of the two closes, three faults and both kinds of lock.

## TL3k: a lock in a socket while the node restarts

The kernel reports no last close after a mount has ended, so the node took a file that no process had for closed. Two things can still be seen:
`/sys/class/bdi` lists a mount until its last reference has gone, and `scm_fds` in a socket's `fdinfo` counts the descriptors that wait in it.
The file now counts as open while both show something. A forgotten descriptor and an unrelated stuck socket together keep the lock's user's reads slow, but cause no error.

## An orphan that took a lock of its own

Another change shifted the traces, and seed 345 failed. An orphan was tied to its holder only by the mark. It then took a lock, and its own mark replaced that one. The daemon remembered the link, but its successor could not find it.
A process now keeps its inherited mark in `RLIMIT_RSS` when it gets its own. An entry in the recovery table would have cost a slot for each worker of a service whose master holds a lock.

## A child of the same tick

After two more shifts of the traces, seeds 193 and 266 failed. In each a head forked a few milliseconds before its error or its unlock. A birth is known only to 10 ms, and the node had taken such a child for a later one.
Taking it for an earlier one would fence the command with which a script cleans up. So the node now reads the newest pid from `/proc/loadavg` at that moment, if the lock is lost or in doubt, and the pids decide within the tick.

## NL2g: a window between two shards

A search noted that a member was fenced, let go of the callers' table, and only then made it a loser. A call in another shard could pass between the two. The loss of a lock and a close had the same window.
Both steps are now one (`Table::fence_member`). That explains the one failure of case NL2e, but we never reproduced that failure, so it is not proved to be the cause.

## What the last sweep found

Four of the `--forking` seeds 0 to 1,599 failed just after the fix for children of the same tick. So 400 seeds can still fail whenever the traces change.

| seed | what happened | verdict |
| --- | --- | --- |
| 479 | A member was sent the lock, forked and had its error, and only then was found to have the lock. Its part was taken to have ended at time 0. | Fixed. It ends with the error. |
| 1511 | A child closed the file under one daemon, and its parent under the next, before any search. | TL3n, in the other order. The oracle does not excuse it yet. |
| 1372 | A sharer unlocked a lock that another had unlocked already, and then wrote. | The oracle misses that second unlock. We have not changed it. |
| 1121 | A sharer exited, a reload lost the lock, and its grandchild wrote through an old descriptor. | Not traced (TL3p). |

The last three were [fixed later](tl3n-every-closer-is-a-head.md).

## Tests

`directed/families.rs` has a test for TL3m and one for TL3j, and `fencing/tests.rs` one for NL2g. Case TL3k is now a regression test.
`families_of_every_shape.py` has twelve more members, which all overwrote the next holder's record before the fix.
The simulator's oracle no longer excuses the descendants of a holder that had left.
