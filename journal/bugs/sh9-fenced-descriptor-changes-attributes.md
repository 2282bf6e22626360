# SH9. A fenced descriptor still changed its file's attributes

The independent test of sharing found this at 1156deb3.

## How it showed

A process had lost its lock, and got `EIO` for a write. `fchmod`, `fchown`, `futimens` and `fsetxattr` on the same descriptor then succeeded.

## Cause

The kernel names no handle in those requests, so they passed for calls by path.

## Fix

If the file has a handle that fails for the caller, the daemon reads the caller's system call, and has a prober identify its descriptor. The engine then gets the call with that handle.
At first we guessed a directory's handle, and missed lazy descriptors. The independent test of fences at 53f08a77 showed the guess wrong both ways (cases BF3 and BF5). A prober now asks a directory with an `ioctl`, and the node leaves such a lazy descriptor's call to the mount.
At first the calls of 32-bit x86 programs were not recognized (case SH9b). A call that the node cannot read now counts as one through the fenced handle, even if it gave a path. `fstat` changes nothing, and still succeeds.

## Cost

Such a call starts a process, for as long as the fenced descriptor stays open.

## Test

Case SH9, which was an expected failure. It now also checks that a path and a new descriptor work.
