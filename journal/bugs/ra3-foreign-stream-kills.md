# RA3. An error in `/proc` killed a program at its exit

## How it showed

An independent check wrote to a stream in `/proc`, and handled the `EIO` of `fclose`. The library killed the program in place of its exit with 0, although it had never used a mount. Release 0.6 did not.

## Cause

Since [CT2](ct2-stream-outlives-its-mount.md), any regular file on a file system without a disk counted as one that may be on a mount.

## Fix

After a failed flush, the library asks `fstatfs`. A file system that answers, and is not FUSE, is not ours. A mount that has ended gives an error, and so still counts, as does another FUSE file system.

## Test

Case RA3.
