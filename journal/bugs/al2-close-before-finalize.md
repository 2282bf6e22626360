# AL2. Before `finalize`, `close` failed in an outage although its writes were committed

The independent test of the library's fixes after 1156deb3 found it. It is a regression from the fix of [H5](h5-close-and-exit-wait.md).

## How it showed

A process wrote a file, and another node read the data. The writer's node was then cut off, and `close` gave `EIO`, also with `O_SYNC`. A program in `fail_stop` was killed.

## Cause

Before version 4 the library cannot send `Flush`, so it upgrades the descriptor and lets the kernel's close wait. An upgrade needs the primary.

## Fix

Before version 4 the library asks through the mount, by unlocking a reserved range of its exit guard. That needs no primary. A daemon of 0.4 refuses it, and the library then upgrades the descriptor as before.

We did not offer `Flush` at every version, since that request stays in the process log while it waits. After a rollback, the old daemon would take the log for garbled.

## Test

Cases AL2a and AL2b, which were expected failures.
