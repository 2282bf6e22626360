# `status` and `doctor` saw nothing wrong with a node whose mount was gone (W9)

Found by a tester of the operator's tools, who wrote none of the code.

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
