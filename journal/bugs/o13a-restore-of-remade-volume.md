# O13a. A restore gives a removed volume's files

Found by the review of 3d6dfa5, in its part on operation.

## How it showed

A volume was removed, and another was made at its path. Until the new one had a backup, a restore succeeded with the old
volume's files.

## Cause

A later backup of the volume above showed a mount point at the path, and the restore did not look which volume it was
for.

## Fix

The mount point must have the number of the backup's own volume. Otherwise the backup is left out as that of a removed
volume, and the restore fails for the volume that has none. `--at` still reaches the old files.

## Test

`a_volume_that_was_made_again_is_not_restored_from_the_backup_of_the_removed_one` fails at 3d6dfa5. The case O13a
passes.

## Cost

None.

## Attack

A second review read the fix, and ran nothing. Nothing was found.
