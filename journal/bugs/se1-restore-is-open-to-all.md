# SE1. Every local user could read a home while it was restored

Found by the independent test of permissions at 1156deb3.

## How it showed

Another user read 911 of 2,000 files of a home of mode 700 during its restore, and 1,167 after the restore was killed.

## Cause

`DIR` was made with mode 755, and got its own mode last. Directories that existed kept theirs until the end too. Nothing looked at who owned `DIR`, so a user could make `/var/tmp/ada` first and keep it.

## Fix

`DIR` is made with mode 700. Before a directory that exists is filled, it gets its final owner, and loses the permissions that it will not have. We did not make it root's, since it may be a live home.
The owner of `DIR` is checked on the descriptor that the restore then uses. The directories on the way are checked only inside one that all can write, because an operator may well restore into a new folder in another user's home.

## Cost

To restore straight into another user's directory, the operator must change its owner first.

## Test

`no_directory_is_more_open_during_a_restore_than_after_it` and `a_restore_accepts_no_directory_that_a_stranger_has_made`.
