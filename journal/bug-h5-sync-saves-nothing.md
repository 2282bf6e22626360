# H5. `sync` and `syncfs` succeeded, and saved nothing

## How it showed

A primary was cut off, a process there wrote a file, and `syncfs` succeeded. The write was lost with that one node.

## Cause

The kernel did not pass these calls to the mount, and the library left them to the kernel.

## Fix

The node can now wait until every change that has returned to its processes is committed, in all volumes
(`engine/src/syncing.rs`). `syncfs` fails if that takes longer than a call may, or if a change was lost that no `syncfs`
has reported, even by a writer that has exited. `sync` waits too, but POSIX gives it no way to fail. The library asks
for the wait by reading a reserved extended attribute. So can a script: `getfattr -n system.emberfs.syncfs MOUNT` says
"No such attribute" on success, and gives an I/O error otherwise.

**The bare mount is fixed only on kernels that offer `FUSE_HAS_SYNCFS`** (FUSE 7.47, for root's mounts), which the mount
now accepts. We had no such kernel, so that path has never run. On Linux 7.3 (FUSE 7.46) we tried this:

- An ordinary FUSE mount gets no request at all for `syncfs`, whichever of the unassigned feature bits 43 to 46 it sets.
- A page that is kept dirty does make `syncfs` send a write. But `syncfs` returned success at once, without waiting for the reply.
- A `fuseblk` mount does get `FUSE_SYNCFS`, and its error reaches the caller. But its source must be a block device, and its
  type is `fuseblk`. The library, the commands and operators' scripts find a node by the type `fuse.emberfs` and by the runtime
  directory in the source, so running processes with the library of 0.2 would lose their node. We did not take that step.

The only other cure is to commit every change through the mount before it returns, which gives up the local log.

## Test

`a_sync_succeeds_only_once_every_kind_of_write_that_has_returned_is_committed` in the engine's `directed/fences.rs`, and
`syncfs_succeeds_only_once_every_change_on_the_node_is_committed` in `library/faults.rs`. In the review's case the
library's `syncfs` now fails as it should. The bare mount's still succeeds, so that case stays an expected failure.

## Cost

Under the library, `sync` waits for every mount of emberfs, and without limit for one whose daemon is frozen. On a
kernel with `FUSE_HAS_SYNCFS`, so does every `sync` on the machine. Beside a daemon of 0.2, the library's `syncfs` gives
`EOPNOTSUPP`. A loss that `syncfs` has yet to report is a new entry of the recovery table, at version 2.

## Attack

A second engineer read the fix, and found nothing.
