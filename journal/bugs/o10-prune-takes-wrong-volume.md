# O10. `backup prune` and `verify` take an unknown path for the root volume

Found by the review of 3d6dfa5, in its part on operation.

## How it showed

`prune /mnt/emberfs/mail --keep-last 1` deleted the backups of the root volume. `verify /mnt/emberfs` said that all
backups were good, with every object of the mail deleted.

## Cause

A path that was no volume's top selected the nearest volume above it that had backups, whether or not that volume held
the path.

## Fix

The volume above is selected only if one of its backups has the path, and not as the mount point of another volume. A
path that selects nothing is refused. That applies to `list` too. `verify` also names the volumes that it has read. It does not fail for a volume that has no backup at all,
because a site may leave a volume out, and every new volume waits for its first. We count that as a limitation: `status` reports such a volume, and so does a restore.

## Test

`a_path_that_is_in_no_backup_does_not_stand_for_the_volume_above` fails at 3d6dfa5. The case O10 passes.

## Cost

A path inside a volume costs a lookup in that volume's backups, from the newest back to the first that has it.

## Attack

A second review reran the case and read the change, and found nothing.
