# H5, E10c. A write was lost after its program had closed the file and ended

Both had been listed as limits. The review of 1156deb3 ranked them as losses.

## How it showed

A program under the library wrote a file, closed it and exited. A `sync` without the library, or an `fsync` through a later descriptor on another machine, then succeeded. The write was lost with the primary all the same.

## Cause

Neither call can learn of the write: the kernel does not pass `sync` on, and the survivors never had the record. The writer could have, but its `close` and its exit did not wait.

## Fix

The engine takes a `Close`, and answers it once the process's logged, unstable and leased changes are committed or lost. The mount's flush, the exit guard's close and the library's new `Flush` call all use it.
The library asks only if the descriptor has had a change since its last `fsync`. Before protocol version 4 it upgrades such a descriptor instead, and the kernel's flush waits.

An `fsync` at each close would have needed no new call. But it uses up the error that the writer's next change must get, and few programs look at the result of `close`.

At first `close` gave `EIO` even after the descriptor's `fsync` had. That failed programs which handle that error and then close the file, as the case LI15 does. The route now remembers which descriptors have just failed.

A change by path that a process with a channel leaves to the kernel is now committed before it returns, since no close would wait for it.

What remains is an unsynced change by a process that is still running, other than to a file that it has closed. An exit that times out cannot say so either.

## Cost

A commit for each file that is closed without `fsync`, and until `finalize` an upgrade too. In a cut, a `close` or an exit can take nearly 5 s, and `close` can give `EIO` for a write that is committed later. This was not measured.

## Test

`testing/system/tests/library/closes.rs`, and `commit_at_close.rs` among the engine's directed tests.
