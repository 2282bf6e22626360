# AH7. `doctor` passed a node that refused to start

Found by the independent test of the fixes for missing disks, give-ups and histories, at 76abf206.

## How it showed

With the node's disk unmounted, `doctor` found no failure, and showed the free space of the file system beneath.

## Cause

The fix for ST1 added a reason to refuse a start, and `doctor` did not read its record.

## Fix

`doctor` makes the supervisor's check, and then measures nothing beneath the mount point. It only warns if the node is running, since a failure would refuse its reload.

## Cost

None.

## Test

Case AH7.
