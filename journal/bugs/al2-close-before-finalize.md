# AL2. Before `finalize`, `close` fails in an outage although its writes are committed

The independent test of the library's fixes after 1156deb3 found it. It is a regression from the fix of [H5](h5-close-and-exit-wait.md), and is still open.

## How it showed

A process wrote a file, and another node read the data. The writer's node was then cut off, and `close` gave `EIO`, also with `O_SYNC`. A program in `fail_stop` was killed.

## Cause

Before version 4 the library cannot send `Flush`, so it upgrades the descriptor and lets the kernel's close wait. An upgrade needs the primary.

## Why it is not fixed

The first idea was to offer `Flush` at every cluster version, since it goes only to the local daemon. But the request stays in the process log while it waits.
After a rollback, the old daemon would stop reading at that record, and take the log for garbled. That idea was dropped after reading the code, and was not tried.
Ignoring the upgrade's error would hide real losses again. A fix needs a way to ask that leaves nothing in the log, such as a probe through the mount.

## Test

Cases AL2a and AL2b, as expected failures.
