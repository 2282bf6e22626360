# K45. Rows that every copy has lost stop all backups of their volume

Found in development, and listed among the known issues of 0.2.

## How it showed

It was a known issue, found by reading. Once a range of the index was lost on all three copies, each backup of the
volume failed, so no later mail was saved.

## Cause

A backup could skip a damaged block of a file, but any scan that met lost rows failed.

## Fix

Once the loss is known to be beyond repair, the backup passes over the lost ranges. A file that may lack an extent is
marked as unreadable. A directory that may lack entries keeps the others, and is marked too. The backup counts as
partial, so `run` and `verify` fail, and `prune` keeps the last whole one. A restore fails at each marked or missing
inode, or names it with `--keep-going`. The next backup after a repair is whole again.

If the top directory's own inode is lost, the backup keeps its names, marks it, and gives it the mode 0700. A file whose only name is lost cannot be restored
from a partial backup.

## Test

`a_lost_row_costs_a_backup_only_its_neighbours_and_no_restore_hides_the_loss` loses each row of a small volume in turn,
and fails without the fix. We have not run the case on real nodes.

## Cost

It needs version 2, because a restore by release 0.2 would not notice the mark on a directory.

## Attack

A second review read the fix, and ran nothing. Lost rows of extended attributes, of symbolic links and of an unchanged directory were followed through the code, and none gives a restore that seems whole.

A third read the backup of a lost top directory, and found nothing.
