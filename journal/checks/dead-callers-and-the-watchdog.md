# A check of dead callers' changes, the watchdog and pauses

An independent review attacked [the handling of dead callers](../overlapping-faults.md#an-exit-that-the-node-has-not-heard-of) and [the watchdog](../watchdog.md), by reading and on three real nodes.
The control was a release build from before those changes. The load average was 40 to 300.

## A rename's target directory was not checked

A call cancels a dead process's change to its file or directory, but a rename looked only at the directory that it leaves. So we lost a child's `unlink` of `cur/f` in a short cut, and killed the child.
Its parent then synced `tmp/p`, and renamed that to `cur/f`. In 2 tries of 6 the `unlink` was resent afterwards, and removed the new file. The control lost 1 of 6, and 7 of 18 in three related cases.

A rename now looks at both directories. None of 64 files was lost in the four cases, 16 of them in this one. A directed test failed before the fix.

## The search for dead callers was quadratic

Each call polled the pidfd of every process that had a change under way on its file or directory. But all of a batch's calls began before the batch did, so one poll serves them all.
Only a caller that has descendants still asks for itself, since it can see an exit sooner.

These are single runs of 3 s, with 1,000 processes under the library, on tmpfs. The last two columns are development builds, so some of the remaining gap is the compiler's.

| completed in a second | the control, twice | a poll for each call | for each batch |
| --- | --- | --- | --- |
| synchronous writes to one file, on a replica | 26,300; 32,100 | 2,100 | 26,900 |
| the same on the primary | 23,100; 26,300 | 2,700 | 21,600 |
| deliveries to one Maildir, on a replica | 2,700; 3,300 | 1,100 | 2,100 |
| the same on the primary | 5,500; 5,600 | 3,200 | 4,800 |

## Writes that had returned

Chains of short-lived processes appended to a file or wrote at its end, 64 bytes to 300 KB at a time. Each then exited, killed itself or called `exec`, with no `fsync`.
For half of the files, one more was killed as it wrote, and its parent repaired the file. Every file whose calls had all succeeded was read back at least 6 s later, through any node.

Seven runs had 10,473 such writers, 31,369 writes that returned, and 2,094 repairs. **All 4,125 files were exact.** The faults were pauses of 2 and 3.3 s, 150 ms added to every flush, cuts, moves and reloads.
Two runs were unfinalized, and two had guests. One of those began beside a node of release 0.3, and was upgraded and finalized under load. There were 19 errors, all in runs that began at version 2.

Live processes lost nothing either. Threads wrote and renamed 569 files while their siblings released 4,425 locks, and their parents more. In half of them the main thread had ended.

## The watchdog

Each row is one run, with writers on two nodes unless it was idle. No synced file was lost.

| the node | the supervisor |
| --- | --- |
| was idle for 25 s, and did not poll | did nothing |
| was frozen whole by its cgroup, for 5 s and then three times for 1 s | did nothing |
| had its supervisor and daemon stopped for 7 s, and the supervisor resumed first | did nothing |
| was reloaded while etcd was frozen, or while its log's pipe was full | let the reload finish |
| had its disk frozen for 7 s by `fsfreeze` | did nothing, and no delivery took over 30 ms |
| the same with `journal_flush = "msync"` | killed the daemon, whose engine thread was waiting for the mapping. Calls failed within 4.7 s, where the control's waited for the thaw. |
| was reloaded while its disk was frozen | did nothing, and **calls waited for the thaw**: 6.5 s, and 11.7 s in a second run (H7-reload) |

The control has that last bug too. The engine threads have ended by then, so none is watched, and the daemon waits for its flusher or its last checkpoint.
We did not extend the watchdog to the stop, since it could then kill a daemon whose checkpoint is only slow.

## Not tested

We only read the limit on dials, the changes to deadlines and the removal of the kernel's cache of names, and found nothing. `tc` refused the `netem` queue that our test of dials needed.
`emberfs dev` has no watchdog, so our runs with its slow and hung disks say nothing about that. Nor did we try a long start.
