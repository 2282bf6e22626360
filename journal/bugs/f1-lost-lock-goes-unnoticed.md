# F1. A reader lost its lock, and no call told it

Found by the review of 3d6dfa5, in its part on the promises.

## How it showed

A process held a shared lock, and read one file. After a cut, a writer on another node changed two files. The reader
then opened and read the second, and saw one file old and one new under one lock.

## Cause

A fence stopped only changes, and calls through descriptors that were open at the time.

## Fix

Until a process that has lost a lock or a change of names has seen any call fail, all its calls on the volume fail, and
its cache gets no entries. One that has lost only writes may still read, since it was never shown them (R5). A refused
read does not count as the fence's report, so a program that ignores a failed `stat` still has its next change
refused. A lookup by the kernel counts only the second time on its thread, because the kernel hides the failure of one that
revalidates a name. The library's upgrade of a descriptor never counts.

An unlock still succeeds. The reads before it were either made under the lock or refused.

## Test

`a_reader_that_has_lost_its_lock_is_told_by_its_next_call_and_again_by_its_next_change` in the engine's
`directed/fences.rs`. The review's case now passes.

## Cost

Such a process whose first call names a path usually gets two errors in place of one: one for the path, and one for
its next change. No format changed.

## Attack

A second review found that under the library a `fork` used up the error, because the library ignores a failed upgrade.
A failure through the kernel therefore no longer spares the process's next call through the library
(`a_failed_upgrade_before_a_fork_does_not_use_up_the_error_of_a_reader_under_the_library`). Reading found two more gaps: after such a `fork` a read through the kernel succeeded, and two threads whose revalidations failed at the same
moment used up the error unseen. Each call now says who gets its error first (`a_failed_upgrade_does_not_use_up_the_error_of_a_read_through_the_kernel`,
`two_hidden_failures_do_not_use_up_the_error_of_a_reader_on_the_mount`). Another review read that repair and reran the original case, and found nothing.

A third review found that the gap was still open on real nodes, because an upgrade makes more calls than the one that was marked. A process that had lost a lock read on without an error in three cases.

| hidden step | repair |
| --- | --- |
| Before a `fork`, the node locates each lazy directory. That refusal counted even for the library's own calls. | Those calls are marked as an upgrade's. One is also made for the top of a volume, so a fenced process never begins the walk. |
| On the way to a file's reserved name, the kernel checks the top directory. That reaches the volume if no other is mounted below it. | This one call is not refused to a process that has files open through the library. The lookup after it is. |
| A look at `/proc/self/fd` walks each lazy file's path. | The library first looks up the reserved name, whose failure does not count, and walks only if that succeeds. That is one more request for each such upgrade. |

`the_walks_of_hidden_upgrades_do_not_use_up_the_error_of_a_lost_lock` (`library`) failed in all three before. By reading, a walk can still use up the error of a lock that is lost during it,
or of a change of names that was lost in a volume above the file's own.

A review attacked these repairs with 132 processes that had lost a shared lock in a crash of their daemon. Each held a lazy file, a directory, a volume's top directory or a removed directory, and then forked, spawned a program,
changed its user, looked at `/proc/self/fd` or passed the descriptor on. Every one still got `EIO` from its next `stat`. The two gaps that were found by reading were not tried.

## Repair of the last two gaps

Both had one cause. The node knew an upgrade's calls by their reserved names, and a walk of an ordinary path has none. An upgrade now runs with a fixed signal mask, in which only the four signals of faults
are let through. When a fence refuses a call through the kernel, the daemon reads the waiting thread's mask in `/proc`, and the refusal counts only if that is not an upgrade's (`is_upgrade_mask` in `shm/src/probe.rs`).
The lookup before each walk is no longer needed, and is gone. A new test then showed a third gap: the probe by which a new process proves its credentials used up an heir's error at the top directory. So all probes have that mask.

We considered probes that announce the beginning and the end of a walk. A daemon that restarts during the walk would not have heard the first, and a restart is one way to lose the lock.

The tests are `the_walk_of_an_upgrade_does_not_use_up_the_error_of_a_volume_above` in `library`, and `the_walk_of_an_upgrade_does_not_use_up_the_error_of_a_lock_that_is_lost_during_it` in the engine's `directed/fences.rs`.

**Cost.** Until a process has been told, each of its refused calls through the kernel takes one reading of `/proc`. A thread of the program that blocks exactly the same signals is taken for an upgrade, so its reads
go on failing until one of the process's changes has been refused, or another thread's call. A signal of a fault that the program has blocked, and that somebody sends by `kill`, is delivered during an upgrade. No format changed.

## A later attack

A review had 294 processes under the library lose a lock in a freeze, a cut or a crash of their daemon, and then fork, set a limit, poll or do nothing before their next call. For 98 of them the lock was lost while that step was under way.
Each got the same answer as its twin on the bare mount, and no upgrade used up an error. The lost change of names in a volume above was only read.
