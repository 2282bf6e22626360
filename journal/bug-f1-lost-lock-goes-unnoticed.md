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

A second engineer found that under the library a `fork` used up the error, because the library ignores a failed upgrade.
A failure through the kernel therefore no longer spares the process's next call through the library
(`a_failed_upgrade_before_a_fork_does_not_use_up_the_error_of_a_reader_under_the_library`). Reading found two more gaps: after such a `fork` a read through the kernel succeeded, and two threads whose revalidations failed at the same
moment used up the error unseen. Each call now says who gets its error first (`a_failed_upgrade_does_not_use_up_the_error_of_a_read_through_the_kernel`,
`two_hidden_failures_do_not_use_up_the_error_of_a_reader_on_the_mount`). Another engineer read that repair and reran the review's case, and found nothing.

A third engineer found that the gap was still open on real nodes, because an upgrade makes more calls than the one that was marked. A process that had lost a lock read on without an error in three cases.

| hidden step | repair |
| --- | --- |
| Before a `fork`, the node locates each lazy directory. That refusal counted even for the library's own calls. | Those calls are marked as an upgrade's. One is also made for the top of a volume, so a fenced process never begins the walk. |
| On the way to a file's reserved name, the kernel checks the top directory. That reaches the volume if no other is mounted below it. | This one call is not refused to a process that has files open through the library. The lookup after it is. |
| A look at `/proc/self/fd` walks each lazy file's path. | The library first looks up the reserved name, whose failure does not count, and walks only if that succeeds. That is one more request for each such upgrade. |

`the_walks_of_hidden_upgrades_do_not_use_up_the_error_of_a_lost_lock` (`library`) failed in all three before. By reading, a walk can still use up the error of a lock that is lost during it,
or of a change of names that was lost in a volume above the file's own.

A tester attacked these repairs with 132 processes that had lost a shared lock in a crash of their daemon. Each held a lazy file, a directory, a volume's top directory or a removed directory, and then forked, spawned a program,
changed its user, looked at `/proc/self/fd` or passed the descriptor on. Every one still got `EIO` from its next `stat`. The two gaps that were found by reading were not tried.
