# RS2. The rename of a moved directory gives `ESTALE` every time

## How it showed

A standby's `renameat2` of a directory gave `ESTALE` to one process after another, until the parent was listed. A plain move on another node did not show it.

## Cause

The daemon [follows](f8-moved-directory-estale.md) where the kernel has each directory. It took the last two directories that a thread had found for the source and target of its rename, if their names matched.
But a lookup that found nothing left the earlier find of that name in place. So a rename to a name that a directory had left was noted as an exchange with that directory.
If it had really moved to the rename's source directory, the daemon now believed its dentry to be there, and never gave a substitute. Inside a rename the kernel cannot move a dentry, so each failed.

## Fix

Any answer for a name ends the thread's earlier finds of that name.

## Test

`a_moved_directory_can_be_renamed_after_another_has_taken_its_old_name` failed without it. So did 1 of 150 random series of 60 moves, renames, opens and lookups on two mounts, and with it none of 1,600.
The standby's failure was not recorded, so we know only that this cause has the same signs. The restore keeps its retry, since F8-race remains.
