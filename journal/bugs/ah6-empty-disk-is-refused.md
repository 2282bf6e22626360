# AH6. An empty disk was refused as "not mounted"

Found by the independent test of the fixes for missing disks, give-ups and histories, at 76abf206.

## How it showed

The error for a missing disk said to mount an empty one in its place. That did not work after `umount -l` beside a running node (a),
or if `data_dir` had been the top of its disk and the new one came as a bind mount of a subdirectory (b). The error stayed the same. The fix for ST1 brought both.

## Cause

In (a), the daemon left the mark which says that its files were displaced. That barred any new directory until the node restarted, while `status` kept its first reason.
In (b), the same mount point shows a deeper directory. That is just what a container sees when its host lacks the disk.

## Fix

For (a), the mark is removed once missing disks explain every directory that has gone. The node then treats the disk as it does after a plain `umount`.

(b) is open. The mount table does not tell the two situations apart, and accepting both would bring ST1 back in containers.
The refusal now has its own error, which says what is mounted and how to accept it.

## Cost

None.

## Test

Case AH6a. Case AH6b is an expected failure.
