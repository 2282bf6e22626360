# A restore does not sync a volume in the target that the backup lacks

Found by a review of the operator's tools.

## How it showed

A review of the operator's tools found it by reading, and a trace of the system calls confirms it. Where the backup has a plain directory and the target has a volume, or a mount of another file system, the restore wrote
files there and never synced them. It then removed its marker and succeeded, although a crash could still lose those files.

## Cause

The restore synced the target, and the top directory of each volume in the backup.

## Fix

Whenever a directory exists already, the restore notes its file system and volume. It syncs each of those before it removes the marker.

## Test

`a_restore_syncs_a_volume_in_the_target_where_the_backup_has_a_directory`.

## Cost

One more sync for each such volume.

## Attack

A second review read the fix, and saw no fault in it. The review ran nothing against it.
