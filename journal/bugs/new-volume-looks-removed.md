# A clock that is ahead makes a new volume look removed to a restore

Found by a review of the operator's tools.

## How it showed

A review of the operator's tools found it by reading, and the test below reproduces it. The root volume was backed up by a node whose clock was ahead. A volume was then made and backed up, with an earlier date.
A restore left it out as removed, and succeeded.

## Cause

A restore takes a volume for removed if a later backup of a volume above lacks it. The dates that it compares come from different nodes' clocks.

## Fix

A volume's first backup is now dated after every backup above it that exists or is running, as each backup already is after its parent. Its later backups follow from that.

The order could still be wrong if a node stalled between taking a snapshot and writing that backup's lock. [The repair](#repair-a-snapshot-that-is-older-than-its-date) ends that.

## Test

`a_clock_that_is_ahead_does_not_make_a_new_volume_look_removed`.

## Cost

Each backup reads its parent's manifest once more. A first backup's date can be late by the other node's skew, which is at most 15 minutes.

## Attack

A second review read the fix, and saw no fault in it. The review ran nothing against it.

## Repair: a snapshot that is older than its date

A node that stalled after taking its snapshot gave an old state the present date. So did a node that was cut off while an order waited in its queue, which needs no stall at all. A volume that had been made and backed up meanwhile
then looked removed. Dating the backup before its snapshot would mend only the stall, and a restore as of a time could then bring later changes.

Once a backup has its date and its lock, its node now asks the volume's primary whether a mount point has been made since the snapshot (`AdminOp::CheckJunctions`). If so, or if no primary answers, the order is tried again.
A volume that is made after that answer finds the lock, and is dated later. Version 1 has no records of mount points, and keeps the bug.

**Test.** `an_old_order_on_a_node_that_is_cut_off_does_not_make_a_new_volume_look_removed` on real nodes, `a_snapshot_from_before_a_mount_point…` in the engine, and `a_stalled_backup_does_not…`, which was an expected failure.

**Cost.** Each backup makes one call to the primary, and opens a session if its node has none. A backup is repeated if a volume was made directly inside its own in the moment after the snapshot, or if a volume with others inside changed its primary then.

## A later attack

A third review made 172 backups during handovers and killed daemons, 68 of them while volumes were being made and backed up, and each restore had the last write and every volume that had a backup. Backups also succeeded with etcd down, a node down, and one to three disks full.
Beside a loop that made about ten volumes a second, `backup run` took up to 11 s, and failed after its ten attempts in three of four trials. With four a second, all 98 succeeded. [That is mended](o13f-new-volumes-starve-a-backup.md).
