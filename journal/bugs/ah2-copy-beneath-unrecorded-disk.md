# AH2. A node still made a copy beneath a missing disk

Found by the independent test of the fixes for missing disks, give-ups and histories, at 76abf206.

## How it showed

Each node in turn restarted without a disk, and became healthy. After a kill of all three, and a start with their disks, 100 of 200 fsynced messages were gone.
The disk was either mounted on `data_dir/log`, or covered another mount at the same point.

## Cause

The fix for ST1 recorded only `data_dir` and `log_dir`, and knew a file system only by its mount point and the path within it.
The case for ST1 had two stacked mounts itself. It passed although it printed a whole copy beneath the disk, since the daemon ended when the disk returned.

## Fix

The record also has the directories of the journal and the shared area, and how many different mounts are stacked on each mount point. Fewer than before means a missing disk.
The device number cannot show this, since a reboot or a replacement changes it.

## Cost

If a new disk is mounted over a failed one, and a reboot leaves only the new one, the operator must delete the record. The error says so.

## What remains

If only the journal's directory is removed beside a running node, the next daemon makes a new journal and catches up.

## Test

Cases AH2a and AH2b. Cases ST1a and ST1b now fail if a journal lies beneath the disk.
