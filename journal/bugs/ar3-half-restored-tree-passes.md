# AR3. A backup of a half-restored tree passed for other paths

Found by the independent test of the fixes of restores at 3b87add7.

## How it showed

A restore of `/v/site` in place was killed, and the volume was backed up. Restores of `/v` and of `/v/site/ada` then exited with 0, with at most 1 of 48 messages.

## Cause

The fix of OP4 looked for the marker only in the directory that was asked for.

## Fix

A restore looks in each directory that it lists, and in each one above its path, also in the backups of the volumes above. Another volume's marker counts unless the path's backups are over a minute older than it, or of another cluster.
If only an inner volume is backed up during the restore, no backup had the marker. That was [AR3c](ar3c-half-restored-inner-volume.md).

## Cost

A restore lists the directories above its path. One half-restored home stops a restore of the whole site, until `--keep-going` or `--at` is given.

## Test

`a_backup_of_a_half_restored_home_does_not_pass_for_the_home` and `the_marker_of_an_unfinished_restore_counts_across_volumes`.
