# OP4. A resumed restore in place restored its own half-made tree

Found by the independent test of the operator's tools at 1156deb3.

## How it showed

A restore of a home in place was killed, and the volume was backed up. The second attempt restored 4.2 of 10.2 MiB from that backup, and exited with 0.

## Cause

As in [OP3](op3-resumed-restore-mixes-backups.md), it chose the newest backup. It took the marker in that backup for a user's file.

## Fix

OP3's fix covers the second attempt. A new restore is refused too if the backup of its directory holds a marker for the same path. Only a marker of root or of the restoring user counts, so that no user can block a restore.
A restore of a directory further up brings the marker back with the half-made tree, where it still says that files are missing.

## Cost

A marker that is left in a live home makes restores of that home from later backups fail, although `--keep-going` still brings back their files.

## Test

`a_backup_of_a_half_restored_home_does_not_pass_for_the_home`.
