# LI2. A signal's handler ran in the middle of a call

Found by the independent test of the clients at 1156deb3.

## How it showed

A program was in `open(O_TRUNC)` when `SIGTERM` came. Its handler wrote to the same file, synced it and exited. The truncation then erased that data, in 27 of 200 tries.
A handler that left by `siglongjmp` leaked one of the channel's eight slots. A child that a handler had forked returned into a wait whose memory the fork had wiped, and aborted.

## Cause

Only reads, writes, upgrades and waits for locks blocked signals. Calls on paths, `fsync`, `fstat`, `ftruncate` and listings did not.

## Fix

A `Descriptor` and a `MountPath` can be made only with signals blocked, and every served call needs one. `dup2` blocks them too, since a handler could find its target closed.
So does each step of a transfer to a regular file. A transfer to a pipe or a socket must stay interruptible, so a handler can still run between its write and its move of the source's offset.

## Cost

Two more system calls for each served call, also for one that the cache answers. A handler can be delayed for as long as the call takes, as on the mount. This was not measured.

## Test

The cases LI2a to LI2d.
