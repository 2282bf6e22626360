# A killed process's fsync used up the error for a lost write

Found while attacking the fix of E10c.

## How it showed

In the simulator's seed 7300227, with `--killing --virtualized`, a primary was cut off and lost three appends to a shared log. Another process of that node then opened the log, and its
`fsync` succeeded, although nobody had been told of the loss.

## Cause

A process had been killed during an `fsync` through the library. That call was still pending seconds later, when the loss was found. It was given the file's one error, which nobody saw.

## Fix

When a process exits, its pending `fsync`s are marked, and end without meeting a fence.

## Test

`exits::a_killed_processs_fsync_does_not_use_up_the_error_for_a_lost_write` in the engine's directed tests fails without the fix. The seed now passes.

## Cost

None. A process that dies just as its `fsync` fails still counts as told, as it does on a local file system.

## Attack

A review cut a real primary off with unsynced appends, and killed processes in `fsync` at three moments of the outage, with and without the library. In all 12 tries, a new process's `fsync` got `EIO` after the node had rejoined.
That was not run without the fix, so it may have missed the moment that matters.

**One case was left.** The fix did not cover an `fsync` that has reached a primary on another machine. A process under the library was killed while its call waited there for a lost write lease. That used up the error for the first `fsync` afterwards,
so one on a new descriptor succeeded, in two runs of two. Older descriptors still got `EIO`. That has [since been fixed](v7-crash-forgets-owed-errors.md).
