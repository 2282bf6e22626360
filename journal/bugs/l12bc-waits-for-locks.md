# L12b and L12c. `longjmp` and `pthread_cancel` do not end a wait for a lock

Found by the review of 3d6dfa5, in its part on the library.

## How it showed

A program left `flock` by `alarm` and `siglongjmp`, and closed the file. It was given the lock later, and kept it until it exited. A thread that waited in `lockf` could not be cancelled.

## Cause

The library waited on the ring, and withdrew the wait only when the signal's handler had returned. The abandoned frame also kept the file open. Its sleep was not a cancellation point.

## Fix

A process without threads waits with its signals blocked, and looks for one every 20 ms. It withdraws the wait and leaves the library's frames before the handler runs. Then it fails with `EINTR`
or waits again, as the handler's `SA_RESTART` says. A process with threads only tries the lock on the ring, and does any waiting in the kernel.

A Rust program that links the library has no hooks that would show its threads, so those still wait on the ring.

## Test

The three tests of `crates/cli/tests/library/lock_waits.rs`. Both of the review's cases pass.

## Cost

A signal takes up to 20 ms longer to end a wait, and each waiter wakes 50 times a second. In a process with threads, a lock that is not free costs an upgrade and a request through the mount.

## Attack

In 600 jumps out of `flock`, with and without threads, the lock was never kept. The second review found a relative: a thread that only wrote to a mount could not be cancelled. Reads and writes are now cancellation points (`a_thread_that_keeps_writing_can_be_cancelled`).
