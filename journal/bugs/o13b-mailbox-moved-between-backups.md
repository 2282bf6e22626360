# O13b. A mailbox that moves between volumes can be in neither backup

Found by the review of 3d6dfa5, in its part on operation.

## How it showed

Two volumes were backed up. A mailbox was then moved from one to the other, and only the first was backed up again. A
restore succeeded without the mailbox.

## Cause

Each volume is restored from its own newest backup. A move between volumes is a copy and a deletion by `mv`, so the file
system never learns that the two belong together.

## Fix

To a restore, that case looks exactly like a mailbox that was deleted, and a program can move files without ever calling `rename`. So the restore keeps
every file for which a move cannot be ruled out (`restore/moved.rs`). If a volume has changed a directory after the oldest of the chosen backups, the restore compares its
backup with its earlier ones, back to the last before that moment. What only those have goes in `EMBERFS-MAYBE-MOVED-ID` at the top of the volume, and the command says so.
The chosen backups are restored exactly as before. Damage to an earlier backup is reported, and does not fail the restore.

We rejected a common cut for each round of backups. It does not help when only one volume is backed up, and one volume that is down would hold back all the others.

Two gaps remain. The file is gone if `prune` has removed every backup that had it, which takes `--keep-last 1` or a destination whose backups have stopped for long. And the moments
are the backups' dates, which can be later than their snapshots by the lag of digestion and the skew of the clocks.

## Test

`a_mailbox_that_was_moved_between_the_backups_of_two_volumes_is_restored`. The review's case failed before the fix, and passes.

## Cost

After a restore of several busy volumes, the operator must look through and delete those directories, which hold about one interval's expunged mail. The restore reads
each volume's index about three more times.

## Attack

A second review found two gaps, and both are mended (`a_mailbox_that_was_moved_out_of_a_volume_before_its_removal_is_restored`). A volume that was emptied into another and then removed was not searched,
so its mailboxes were in no restore until the other's next backup. And an earlier backup whose manifest was lost was passed over with no warning.

By reading only: if a new volume at the same path already has a backup, those of the removed one are not searched. If the target fills up while it takes these files, the warning blames the earlier backup.
