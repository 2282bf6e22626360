# H5. `sync` and `syncfs` succeeded, and saved nothing

Found by the review of 3d6dfa5, in its part on the project's history.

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
now accepts. We had no such kernel, so that path has never run. These are the ways that we found on Linux 7.3 (FUSE 7.46):

- **An ordinary FUSE mount** gets no request at all for `syncfs`, whichever of the unassigned feature bits 43 to 46 it sets. In the source, only `fuseblk` and virtiofs
  turn that request on. A remount changes nothing, and submounts exist only for virtiofs.
- **A dirty inode** would make `syncfs` wait for a `SETATTR`. But without the writeback cache, under which the kernel trusts its own file sizes, we found no call that dirties one.
- **A dirty page** makes `syncfs` send a write, and return without waiting for the reply.
- **A dirty page that is also locked does work.** `syncfs` waits for the kernel's flusher, and the flusher waits for the page. Our prototype kept a page of a hidden file locked
  with a `FUSE_NOTIFY_STORE` from memory under userfaultfd. The write of an earlier page told it of the flusher, and by failing that write it set the error that `syncfs` reports.
  `syncfs` waited for the second that we chose, and gave `EIO`. We did not build it into the node, for reasons that we found by reading. The page must be locked whenever a change
  could be uncommitted, which under the library is always, and memory compaction waits for such a page. The mapping keeps the mount busy, so `umount` fails or goes unnoticed.
  It needs a fourth process, since one that also holds `/dev/fuse` would wait for its own writeback when it is killed. Beside a frozen daemon it must either succeed falsely or block
  the flusher, and on Linux 6.18 every `sync` on the machine with it. And on 7.3 `sync` does not wait for a FUSE mount's flusher, so it would mend only `syncfs` there.
- **A `fuseblk` mount** gets `FUSE_SYNCFS`, and its error reaches the caller. But its last unmount waits for the daemon. When we killed a server that had its own mount namespace, as in a
  container, it waited for itself in `fuse_conn_destroy`, and could not exit until we aborted the connection by hand. The mount also needs a block device, and has another type
  than `fuse.emberfs`, by which the library of 0.2 and operators' scripts find a node.
- **A second, hidden `fuseblk` mount** would get a request for `sync`, but not for `syncfs`. We did not build it. `sync` cannot fail, so in a partition it would still return after the loss.
- **Committing every change through the mount before it returns** leaves nothing for a sync to do. It gives up the local log that the design rests on, and a sync on the bare mount would
  still miss what the library has written. The cases E10b, E10c and T2 also need such a change to return on a node that is cut off. We did not build it.

## Test

`a_sync_succeeds_only_once_every_kind_of_write_that_has_returned_is_committed` in the engine's `directed/fences.rs`, and
`syncfs_succeeds_only_once_every_change_on_the_node_is_committed` in `library/faults.rs`. In the review's case the
library's `syncfs` now fails as it should. The bare mount's still succeeds, so that case stays an expected failure.

## Cost

Under the library, `sync` waits for every mount of emberfs, and without limit for one whose daemon is frozen. On a
kernel with `FUSE_HAS_SYNCFS`, so does every `sync` on the machine. Beside a daemon of 0.2, the library's `syncfs` gives
`EOPNOTSUPP`. A loss that `syncfs` has yet to report is a new entry of the recovery table, at version 2.

## Attack

A second review read the fix, and found nothing.
