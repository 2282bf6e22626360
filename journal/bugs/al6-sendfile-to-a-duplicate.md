# AL6. `sendfile` between duplicates of a descriptor overwrote the following bytes

The independent test of the library's fixes after 1156deb3 found it. It was a regression from the fix of [LI1](li1-offset-is-not-locked.md).

## How it showed

With a shared offset of 2 and a count of 3, `0123456789` became `0123423489`. Linux leaves the file unchanged.

## Cause

A transfer to a file had begun to use `read`, so that those who share the source's offset get each byte once. That moved the offset before the `write` used it.

## Fix

If both ends may have one offset, the transfer uses `pread`, and sets the offset afterwards. Two lazy descriptors are compared by their open file. Two real ones are compared by device and inode, which needs no request to the node.

## Cost

Two `statx` calls for each step of a transfer between real descriptors. Between two real descriptors of one file, racing transfers can read the same bytes, as they can on Linux.

## Test

Cases AL6a, on a lazy descriptor, and AL6b, on a real one.
