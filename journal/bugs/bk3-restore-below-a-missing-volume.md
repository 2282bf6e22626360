# BK3. Nothing was restored below a volume without a backup

Found by the independent test of backups at 1156deb3.

## How it showed

`/` and `/mail/1` had backups, and the volume `/mail` had none. A restore of `/mail` failed, and asked for `--allow-missing-volumes` even when that was given.

## Cause

The plan took the root volume's backup for the one that holds the path, and the restore gave up at its mount point.

## Fix

The plan leaves out a backup in which the path leads into another volume. The restore then goes as it does when nothing above has a backup: it restores the volumes below, with a warning.

## Cost

None.

## Test

`the_volumes_below_one_without_a_backup_are_restored_whatever_is_above_it`.
