# ST1. A node made a copy beneath the mount point of a missing disk

Found by the independent test of storage at 1156deb3.

## How it showed

A disk became read-only, and was unmounted, checked and mounted again beside the running node. After that had happened to each server in turn,
an orderly restart lost 100 of 200 fsynced messages, and `status` said healthy.

## Cause

A node without its copies claimed `data_dir` every 2 s, and a claim created the directory. So the node made a new copy on the root file system, and confirmed writes into it.
The mount hid that copy, and the next start found the old journal, whose mark said that it had lost nothing. Every start made the same claim, so a disk that was mounted late did the same.

## Fix

A node records the mount point of `data_dir` and `log_dir`, and their paths within their file systems. The record is beside the configuration, and in the runtime directory.
No claim succeeds while a directory lies beneath its recorded mount point: a supervisor does not start, and a daemon does without its copies.

A thread compares the directories, the journal and the shared area with what the daemon opened, ten times a second, and ends the daemon if they differ.
The next daemon then marks no new directory until the node is restarted. What is confirmed in that tenth of a second is in the node's true journal.

Three other designs were considered, and not built:

- Never creating `data_dir` breaks the promise that a node with an empty disk catches up by itself, and does not help where `data_dir` is the mount point.
- An id of the journal, kept off the disk, would disown the hidden disk only afterwards, when its copy is already out of date. Two such nodes would then need `accept-loss`.
- The file system's id cannot tell a missing disk from its replacement.

## Cost

A node whose disk is missing does not start, so its server has no mount. Moving a directory to the file system beneath takes one more step.

## What remains

A node that cannot write beside its configuration, or has never started under this release, has no record at its start. It then makes a copy beneath a missing disk,
and stops using it when the disk is mounted. That counts as one disk that has gone back (U5). So does an old disk that the operator puts back after a replacement.

## Test

The three tests in `testing/system/tests/node/missing_disks.rs`.
