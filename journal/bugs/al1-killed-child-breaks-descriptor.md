# AL1. A killed child made its parent's descriptor fail for good

Found by the independent test of the library at 61596be8. No release had it.

## How it showed

A child was killed in a `pwrite` on an inherited descriptor. Its parent's next read, write and `fsync` there gave `EIO`.

## Cause

Two fixes met. An exit cancels its process's changes ([SH1](sh1-change-outlives-its-caller.md)), and the primary answers a cancelled change with `EIO`. A write that gives `EIO` fences its descriptor ([AU1](au1-write-after-eio.md)).

## Fix

Once the primary has confirmed that it dropped a dead caller's change, the route ends the call with `EINTR`, as it does one that was never sent. A change whose outcome stays unknown still fences.

## Test

The cases AL1a and AL1b.

## Cost

None.
