# F1. A reader lost its lock, and no call told it

## How it showed

A process held a shared lock, and read one file. After a cut, a writer on another node changed two files. The reader
then opened and read the second, and saw one file old and one new under one lock.

## Cause

A fence stopped only changes, and calls through descriptors that were open at the time.

## Fix

Until a process that has lost a lock or a change of names has seen any call fail, all its calls on the volume fail, and
its cache gets no entries. One that has lost only writes may still read, since it was never shown them (R5). A refused
read does not count as the fence's report, so a program that ignores a failed `stat` still has its next change
refused. A lookup by the kernel counts only the second time, because the kernel hides the failure of one that
revalidates a name.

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
(`a_failed_upgrade_before_a_fork_does_not_use_up_the_error_of_a_reader_under_the_library`). Two gaps remain, both found
by reading: after such a `fork` a read through the kernel succeeds, and two threads whose revalidations fail at the same
moment can use up the error unseen. The next change fails in either case.
