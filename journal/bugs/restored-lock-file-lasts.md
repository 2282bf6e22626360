# A restored lock file lasted, unless its name ended in `.lock`

Found by reading the fix of OP8.

## How it showed

A `dovecot.index.log.newlock` in a backup came back as an ordinary file, which nothing removed.

## Cause

A rename makes no lock file, and the restore chose a link only by the name's ending.

## Fix

The restore asks the target's node for its `lock_files`. It also leaves such a file in place if it exists, as a running program may hold it.

## Cost

One request for each restore into a mount.

## Test

`a_lock_file_in_a_backup_does_not_outlast_the_restore`.
