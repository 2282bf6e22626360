# SH9. A fenced descriptor still changed its file's attributes

The independent test of sharing found this at 1156deb3.

## How it showed

A process had lost its lock, and got `EIO` for a write. `fchmod`, `fchown`, `futimens` and `fsetxattr` on the same descriptor then succeeded.

## Cause

The kernel names no handle in those requests, so they passed for calls by path.

## Fix

If the file has a handle that fails for the caller, the daemon reads the caller's system call, and has a prober identify its descriptor. The engine then gets the call with that handle.
No prober can identify a directory, whose descriptor counts as the fenced one unless the process has opened the directory since. The calls of 32-bit programs are not recognized. `fstat` changes nothing, and still succeeds.

## Cost

Such a call starts a process, for as long as the fenced descriptor stays open.

## Test

Case SH9, which was an expected failure. It now also checks that a path and a new descriptor work.
