# E10b. A writer's one error went to another file, and its next write followed a lost one

Found by the review of 3d6dfa5, in its part on the engine.

## How it showed

A process appended a line, which a takeover lost. Its one `EIO` went to a `utime` of another file, whose result it
ignored. Its next line was accepted, so the log held `1 3` although every call on the log had succeeded.

## Cause

A process had one fence for a whole volume, and any failed change counted as its report.

## Fix

A lost change also fences the pair of process and file (`Scope::Writes` in `engine/src/writers.rs`). Only a failed
write, truncation or `fsync` of that file, by that process, lifts it.

After that error the process may write the file again, as on Linux after a writeback error. We did not keep the fence
until the process exits, because a long-lived program could then never repair its own file.

## Test

`an_error_on_another_call_does_not_let_a_write_follow_a_lost_one` in the engine's `directed/fences.rs`.
`writers/tests.rs` checks that the fence outlives a restart. The review's case now passes.

## Cost

A process that lost changes in several files gets one error for each. The fence is a new entry of the recovery table,
so in a cluster at version 1 it is kept only in memory, and a restart of the daemon forgets it.

## Attack

A second review read the fix, and found nothing.
