# AU1. A write landed after an earlier one that had given `EIO`

The independent audit of 1156deb3 found this.

## How it showed

A process appended A, B and C through one descriptor. B met an outage, and gave `EIO`. C and its `fsync` succeeded, and the file held AC.

## Cause

A write fenced its process only if its outcome was unknown. One that was known not to be made fenced nobody.

## Fix

A write, truncation or `fallocate` that gives `EIO` fences its handle, whether the route or the mount fails it. While no daemon runs, the supervisor records such a write as it does
a change in doubt, and the next daemon fences its process. The library already did that for a daemon that is frozen.

A running daemon fences only the handle, since the process has lost nothing through its other descriptors.

## Cost

A program cannot retry a failed write, or read, through the same descriptor. It must open the file again. That also holds for those who share the descriptor.

## Test

`a_write_that_its_primary_has_dropped_fences_only_its_descriptor` in the engine, and the cases AU1a and AU1b. That test and four others used to write again through the failed descriptor.
They now check that this fails, and that the same process can write through a new one.

## Shared descriptors

That fix left a gap. While no daemon ran, only the writer was fenced, so its parent could write C through the same descriptor. The supervisor now also leaves an empty file that is named for the handle,
and the next daemon fences that handle. An earlier release ignores the file. The case AU1c held AC before this change.

The same gap was closed later where the library gives up on a frozen daemon ([AF2c](af1-lazy-write-after-eio.md)).
