# NT8. A restore silently lacked a nested volume that had no backup

Found by the second independent test of the operator's tools at 1156deb3.

## How it showed

`/a/x` was made inside the volume `/a`, and only `/` was backed up afterwards. A restore of `/` exited with 0, had none of the 30 messages in `/a/x`, and did not name it.

## Cause

A volume without a backup was noticed only by its mount point in the backup just above it, which can be older than the volume.

## Fix

The plan also counts the volumes that the newest set above each path names, as `verify` does. Such a restore is now refused before it writes anything.

## Cost

None.

## Test

`a_restore_misses_a_volume_that_is_younger_than_the_backup_just_above_it`.
