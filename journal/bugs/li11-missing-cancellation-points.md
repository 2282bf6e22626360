# LI11. `open` and `fsync` were not cancellation points

Found by the independent test of the clients at 1156deb3.

## How it showed

A thread that repeated `fsync`, and one that repeated `open`, still ran 7 s after `pthread_cancel`.

## Cause

A call that the library serves never reaches the C library's function, which is where a pending cancellation acts. Only the hooks for reads and writes made up for that.

## Fix

The hooks for `open`, `fsync`, `fallocate`, the transfers, `F_SETLKW` and `lockf(F_LOCK)` begin with `pthread_testcancel`. That costs no system call.

## Test

The case LI11.
