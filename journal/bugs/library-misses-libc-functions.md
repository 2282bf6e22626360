# The library missed functions of the C library

## How it showed

On glibc 2.41 and 2.43, a child of `pidfd_spawn` got placeholders, and lost its parent's `flock`. `openat2` failed below a lazy directory. On any release, `sendto` on a lazy file gave `EBADF` instead of `ENOTSOCK` (V25f).

## Cause

The hooks were a list of what somebody had thought of. Nothing compared it with what the C library exports.

## Fix

`every_function_that_libc_exports_is_classified` requires each export to be hooked, or listed with a reason in `unhooked.txt`. `EMBERFS_TEST_LIBC` points it at another `libc.so.6`. It passes for 2.36, 2.41 and 2.43.
Checking only the symbols that are newer than 2.36 would have taken a shorter list. But reading the whole one also found most socket and terminal calls, `fts_open`, and aliases such as `__write` and `__close`.

On an older C library, `dlsym` now finds our `openat2` and `pidfd_spawn`. They give `ENOSYS`, as on an old kernel.

## Cost

Each new release of the C library needs its new exports classified. We did not time the added hooks.

## What remains

The test sees only the C library of the machine that runs it.
