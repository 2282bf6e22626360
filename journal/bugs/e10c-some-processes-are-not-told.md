# E10c again. Some processes were still not told of a lost leased write

Found while attacking the fix for [E10c](e10c-fsync-passes-lost-leased-write.md).

## How it showed

A node died with a leased write that had returned. Four processes on another node had the file open, and only one of their `fsync`s failed. That happened if they
called `fsync` within one round trip under the library, and if the file lost a write for the second time. A third case, in which the volume moved after the first `fsync`, went with the fix for E17.

## Cause

The primary fails one `fsync` of each node, and the node tells its other processes (`engine/src/writers/owed_errors.rs`). It did so only before it sent an `fsync`, so those in flight succeeded.
And it kept the set of processes that it had told from one loss to the next.

## Fix

The node also checks before an `fsync` succeeds. If the primary fails an `fsync` that was sent after the last report, that is a new loss, and every process is told again.

The node still depended on the primary's first answer. If that was lost with a connection, an `fsync` of another process could succeed before the first had been resent. That has [since been fixed](v7-crash-forgets-owed-errors.md).

## Test

`fsyncs_that_are_sent_together_are_each_told_once…` and `each_process_is_told_again…` in `directed/fences.rs`. Both fail without the fix.

## Cost

An `fsync` that succeeds takes one more lookup in a map that is usually empty.

## Attack

A second review reran the three cases on real nodes, and all four processes got `EIO` in each. They also did with simultaneous `fsync`s after each of two losses, across a reload of their node, and when the primary's daemon was killed before or after the first `fsync`.

**One case was left**, and [has since been fixed](v7-crash-forgets-owed-errors.md). If their own node's daemon is killed after the first process has been told, the `fsync`s of the other three succeed over the lost write, on descriptors that were open all along.
That showed in three runs of three, with and without the library, and also before this fix. By reading, `OwedErrors` is lost in a crash, and the primary counts the node as told.
