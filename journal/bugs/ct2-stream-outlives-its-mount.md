# CT2. A stream's buffer was lost with status 0

## How it showed

An independent check had a C program put a line into a stream on the mount, and restarted its node. The program exited with 0, and the file was empty.

## Cause

The check of an exit flushed only the streams on a listed mount. A program that has used only streams first reads the table of mounts at that moment, when the old mount has left it.
The same went for a table that could not be read, or that another thread was using: "not known to be on a mount" counted as "not on one".

## Fix

The check flushes every stream that could be on a mount, which is any regular file on a file system without a disk, and any descriptor that cannot be examined.
So a program that loses a buffer with `EIO` on NFS or another FUSE mount is killed too. `exit` would have flushed that stream a moment later, and ignored the error.

## Test

Case CT2.

## Attack

An independent check compared ordinary programs with and without the library, on files, pipes, terminals and `/proc`. The last gave a needless kill, [RA3](ra3-foreign-stream-kills.md). Case CT2 also passes with a daemon of release 0.6.
