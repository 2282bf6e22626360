# OP8. A stalled restore deleted the file that a second one had finished

Found by the independent test of the operator's tools at 1156deb3.

## How it showed

A restore stalled in the middle of a mailbox. A second one ended with 0, and new mail was appended. When the first failed, it deleted the mailbox.

## Cause

A new file was written under its final name, and was discarded by that name. Nothing kept two attempts apart. A resumed restore also removed the temporary files of any other restore.

## Fix

Every file is made under a temporary name, whose checksum covers the restore's id. An attempt holds an `flock` on the marker, which works between machines, and a second one is refused.

The first form of the fix had a fault, which we found by reading: a rename does not make a lock file, so a `dovecot-uidlist.lock` in the backup would have stayed for good. The names in the node's `lock_files` are therefore published by a link.
The second form went by the ending `.lock`, which [missed some](restored-lock-file-lasts.md).

## Cost

A rename for each file. A stalled restore must be killed before another can take over. A restore whose node loses its locks is fenced, and must be resumed.

## Test

`a_file_has_no_name_until_it_is_complete_and_no_second_attempt_runs_beside_the_first`, `a_resumed_restore_leaves_the_temporary_files_of_another` and `a_lock_file_in_a_backup_does_not_outlast_the_restore`.
