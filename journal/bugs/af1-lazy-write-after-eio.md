# AF1, AF2. A write still followed one that the library had failed

The independent test of fences at 76abf206 found this remainder of [AU1](au1-write-after-eio.md).

## How it showed

A process appended A, B and C through a lazy descriptor. B gave `EIO` while its daemon was down. C and its `fsync` succeeded, and the file held AC (AF1).
If the daemon was frozen instead, the writer was fenced, but its child could write C (AF2).

## Cause

Only a node fenced a handle. With no daemon, B failed in its upgrade, so no write reached the mount. A frozen daemon learned only the writer and the volume.

## Fix

The library marks a lazy file when it fails a change of its contents with `EIO`. It then fails that file's reads, changes and syncs, and never upgrades it.

Other processes may have a real descriptor already (AF2c), so there the node must fence the handle. After its first failure the library fails further writes to the volume without leaving a record.
So a process's doubt now fences every real descriptor in that volume which it had upgraded or registered for writing. Registrations are recorded beside the upgrades, so that this also works if the frozen daemon is killed (AF2d).

## Cost

A child gets `EBADF` for such a descriptor, as after any failed upgrade. If the file has a `flock`, its process can start no child until it closes the file.
Those who share a descriptor with a process in doubt get `EIO` for it, even if the failed change was to another file. A registration takes one of the shard's 16,384 slots for lazy files, and without one the writes go through the mount.

## Test

The cases AF1 and AF2b to AF2d failed before the fix. AF2a, on the bare mount, was fixed with AU1c.
