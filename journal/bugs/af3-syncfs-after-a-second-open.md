# AF3. `syncfs` through an old descriptor missed a loss after a second `open`

The independent test of fences at 76abf206 found this remainder of [LI5](li5-loss-is-reported-once.md).

## How it showed

A manager had a directory open when a worker's write was lost in a crash. A stranger's `syncfs` took the first error.
The manager opened the directory again, and its `syncfs` through the first descriptor succeeded.

## Cause

The request named a file but no handle. So the node cleared any caller that had opened the file since the loss.

## Fix

The library asks with an `ioctl`, whose request names the handle. If that is refused, as by a daemon of 0.4, it asks in the old way.
We had first counted the caller's descriptors in `/proc`, which failed, since that does not show a lazy descriptor's file.

That left the bug to a process with the library of 0.4. So a request without a handle now counts as one through the file's oldest, whatever its caller has opened since.

## Cost

With the library of 0.4, each process gets one needless error if anybody has a descriptor for the same file that is older than a loss.

## Test

Case AF3, which was an expected failure, and `a_syncfs_that_names_its_handle…` and `a_syncfs_that_names_no_handle…` in the engine.
