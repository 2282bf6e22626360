# L8. A writer that is killed leaves zeros before later writes

## How it showed

Eight threads wrote records to one descriptor and were killed, and 2% of the files had a record of zeros before later records. So did files that a parent
wrote on after its child was killed. That breaks promise 2. The mount had none.

## Cause

The library moves the offset first, and publishes the write afterwards. Another thread or process could write further on in between. Linux prevents
that by holding a lock on the offset across the write.

## Fix

The threads of a process now hold a lock of the library's across a write at the descriptor's own offset, even if the kernel ends up making that write.
No such lock can span processes that may be killed. So the library makes such a write only on a *private* open file: one that is lazy, or that this process has
upgraded and has not shared since by `fork`, a spawn, `SCM_RIGHTS` or `fdopen`. All others, such as inherited descriptors, are written by the kernel
(`client/src/offsets.rs`).

The library cannot see sharing that bypasses libc, such as a raw `fork` or `pidfd_getfd`. Nor does its lock hold back a raw write by another thread.

## Test

The three tests of `crates/cli/tests/library/offsets.rs` kill a writer exactly between the two steps. The review's case passes.

## Cost

A plain `write` goes through the mount for redirected output, and for any descriptor that was open at a `fork` or a spawn. `pwrite` and appends are served as before.
Threads that `write` to one file take turns. A reproduction that relies on a *logged* `write` after a `fork` no longer gets one.
