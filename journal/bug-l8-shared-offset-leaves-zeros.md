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

The library cannot see sharing that bypasses libc, such as a raw `fork` or `pidfd_getfd`. Nor does its lock hold back a raw write by another thread
(`known_bug_no_thread_s_raw_write_passes_one_that_is_under_way`).

## Test

The three tests of `crates/cli/tests/library/offsets.rs` kill a writer exactly between the two steps. The review's case passes.

## Cost

A plain `write` goes through the mount for redirected output, and for any descriptor that was open at a `fork` or a spawn. `pwrite` and appends are served as before.
Threads that `write` to one file take turns. A reproduction that relies on a *logged* `write` after a `fork` no longer gets one.

## Attack

A second engineer killed eight writers 250 times in each of several mixes. `write` beside `writev` and `pwritev2` held. Two things broke, and both are mended, with tests in the same file.

- `dprintf` and `syscall(SYS_write)` passed the lock, and left zeros in 3 of 500 files. Every call that has the kernel write at the offset now makes the file shared first.
- A write whose buffer faulted, and whose handler left by `siglongjmp`, kept the lock, and other threads hung. The library now touches each page of the buffer before it takes the lock.
  A buffer that becomes unreadable *during* the write, with such a handler, can still leave the lock held.
