# Y13. A call on a lazy directory could take 8 s across two faults

## How it showed

An audit saw one listing take 6.3 s. An independent check then made 28 kinds of call across pairs of faults. Under the library, a listing, a directory's `fsync`, `fstatat`, `fchdir`, `fstatvfs` and `fork` took 7 to 8 s. All others kept to 4.4 s.

## Cause

Each of those upgrades a lazy directory. The library asks the node for the directory's path through its process log, and then opens that path through the kernel.
The node [adds up the waits of one system call](../one-deadline.md), but tied that search neither to what came before it nor to what followed. So it had a deadline of its own.

## Fix

The search is charged for a restart of the daemon, like a request on the mount, and for its process's last late request there. However it ends, the process's next request through the kernel continues it.

Our first fix left `fork` at 7.2 s. We had taken a file's upgrade for a marked request, but it begins with ordinary lookups of the file's path.

## Test

Two directed tests, `a_directorys_upgrade_does_not_start_afresh_*`, cover the waits before the search. Only runs on real nodes cover those after it.
With a cut and then a crash, 12 of 112 calls had been late, and with a pause and a cut 2. None is now.

## The rest

A `fork` or a `truncate` still took 7 s, once in about 1,000 calls. We filled case Y13 with those calls, moved its second fault in steps of 20 ms, and traced each thread's requests. There were three causes.
Each was a step of our own that came *after* the step that had used up the call's time.

| call | the late step | now |
| --- | --- | --- |
| `truncate` under the library | The walk that looks for a placeholder followed the change, which the node takes for the end of a system call. | The walk comes first, and so shares its deadline with the change. It now also precedes a call that fails with `ENOENT`. |
| `fork` | A file's adoption timed out. It bypasses the page cache, so it did not count as a request through the kernel, and the next directory's upgrade began afresh. | It counts. And a scan skips the other files of a volume that has used up its time, since each would get its least wait. |
| `ftruncate` on the bare mount, which was not known | The truncation had crossed an invalidation, so the mount asked for the size again. When that timed out, it held the first answer for the lease, for up to 2.2 s, and then gave `EIO`. | It gives that error at once. |

| runs with a call over 5 s, on a busy machine | before | after |
| --- | --- | --- |
| all 28 kinds, with three of each of these | 5 of 8, from `ftruncate`; the walk had been moved | 0 of 8 |
| mostly `fork`, and `truncate` or `ftruncate` | 8 of 12, in three such mixes | 0 of 8 |

We looked for one rule for all of Y6, Y11 and J15: that each request names when its system call began. The kernel does not say, and a loop of `stat` makes the same requests as one slow call. A thread's line in `/proc` is the same for both, too.
We also tried on paper to end each of the mount's holds 4.6 s after its request. After a pause of the daemon, that would fail every `stat` which now waits for its file's size to be restored.

The first two have `a_directorys_upgrade_does_not_start_afresh_after_a_late_adoption` and case Y13. The third has `a_truncation_whose_last_step_has_timed_out_does_not_wait_for_the_lease_as_well`.
