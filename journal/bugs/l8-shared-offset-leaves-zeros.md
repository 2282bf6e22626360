# L8. A writer that is killed leaves zeros before later writes

Found by the review of 3d6dfa5, in its part on the library.

## How it showed

Eight threads wrote records to one descriptor and were killed, and 2% of the files had a record of zeros before later records. So did files that a parent
wrote on after its child was killed. That breaks promise 2. The mount had none.

## Cause

The library moves the offset first, and publishes the write afterwards. Another thread or process could write further on in between. Linux prevents
that by holding a lock on the offset across the write.

## Fix

The library makes a write at the descriptor's own offset only while the file is lazy, when nothing but the library can reach that offset. The threads of
a process hold a lock of the library's across such a write. An upgrade takes the same lock, so no real descriptor exists while a write is between its two steps.
If the ring declines a write that has moved the offset, the kernel makes it during the upgrade, before the program can use the real descriptor.
On a real descriptor the kernel makes every such write (`client/src/offsets.rs`).

A first fix also served real descriptors that the library had not seen being shared. It missed a raw write by another thread, a raw `fork` and `pidfd_getfd`.

## Test

The tests of `crates/cli/tests/library/offsets.rs` kill a writer exactly between the two steps. `no_thread_s_raw_write_passes_one_that_is_under_way` and
`no_raw_write_that_follows_an_upgrade…` fail with the first fix. The review's case passes.

## Cost

A plain `write` goes through the mount on every real descriptor: redirected output, a file that was open at a `fork`, and all files under `--real-descriptors`.
`pwrite` and appends are served as before. Threads that `write` to one lazy file take turns, and an upgrade waits for them.

## Attack

For the present fix, a writer alternated logged `pwrite`s with plain `write`s on real descriptors, in three files and over the same bytes. It or its daemon was killed, six times in all,
and what was left was always a prefix of its calls.

Against the first fix, a second review killed eight writers 250 times in each of several mixes. `write` beside `writev` and `pwritev2` held. Two things broke, and both are mended, with tests in the same file.

- `dprintf` and `syscall(SYS_write)` passed the lock, and left zeros in 3 of 500 files.
- A write whose buffer faulted, and whose handler left by `siglongjmp`, kept the lock, and other threads hung. The library now touches each page of the buffer before it takes the lock.
  A buffer that becomes unreadable *during* the write, with such a handler, can still leave the lock held.
