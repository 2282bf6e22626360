# `restore --at` leaves out volumes whose backups of that time have expired

Found by an independent review, by reading. The test below confirmed it.

## How it showed

At the edge of retention, `/a` still had a backup as old as the time given, while `/` and `/b` had only later ones. The restore of `/` succeeded without `/b`, and warned only of `/`.

## Cause

A restore finds a missing volume by its mount point in the backup above. Here there was no such backup.

## Fix

If a volume below the path has only later backups, and no backup above it is restored, the restore fails as for any volume without a backup.
With `--allow-missing-volumes` it succeeds, and names the volume.

## Test

`a_restore_from_before_a_volumes_oldest_backup_does_not_leave_it_out_unasked` fails without the fix.

## Cost

Nothing then says whether the volume existed at that time. So a site that does not back up its root volume needs `--allow-missing-volumes` to restore it as of a time before its youngest volume was made.

## Attack

An independent review restored nested volumes as of a time when only the innermost had a backup. The restore of `/` failed and wrote nothing. With `--allow-missing-volumes` it named each missing volume.
If the only volume without a backup is the one that holds the path, the restore still succeeds with a warning.
Following the error's advice in a rebuilt cluster led to [a bug of another fix](w1-rebuilt-cluster-revives-volumes.md#attack).
