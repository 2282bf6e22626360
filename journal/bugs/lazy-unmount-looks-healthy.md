# `status` and `doctor` saw nothing wrong with a node whose mount was gone (W9)

Found by a review of the operator's tools, who wrote none of the code.

## How it showed

After `umount -l` of a node's mount, while a process kept a file open there, `status --cluster` and `doctor` both exited with 0.

## Cause

The kernel tells the daemon of an unmount only when the last user has gone.

## Fix

A node's status says whether the mount table still has a mount of that node. If it has none, `status` reports that, `doctor` fails, and `/readyz` gives 503. A bind mount that remains elsewhere still counts as the node's mount.

## Test

The case W9 fails without the fix.

## Cost

Each request for a node's status reads the mount table. A reload of such a node is refused, since only a restart can help.

## Attack

An independent review found no false alarm, before or after a reload, with symbolic links, `..`, white space, commas or backslashes in the paths, with a relative or default runtime directory, or with the node in a private mount namespace.
Nor was there one with the command in such a namespace, after `mount` was edited, or in about 3,800 requests while other mounts came and went. With 16,000 mounts, `/readyz` took about 30 ms. A lazy unmount was reported until the node was restarted.
The packaged unit was only read, and makes no mount namespace. A node that does not run as root was not tried.

Two small faults remain:

- **A sound node is reported as unmounted if its mount's path has about 2,000 bytes**, or 500 spaces. Its line in the mount table is then cut short. `/readyz` gives 503 and `doctor` fails, which is new with this fix.
- Nothing is reported after `mount --move`, or if another file system is mounted on top, since the mount is still in the table.

Both are open, with the expected failures W9b and W9c. The fix stays, since a lazy unmount is far likelier than so long a path.

## A moved or covered mount

The node now asks `statx` for the id of the mount at its mount point, with `AT_STATX_DONT_SYNC`, which makes no request. That id must be the top of its own mount
in the table, which the daemon and the commands now read without a limit on a line's length. Cases W9b, W9c and W9d pass.
