# `prune` can remove the last backup that has a file

Found by an independent review, by reading. The test below confirmed it.

## How it showed

Two backups each lacked something that was damaged on every copy, but not the same thing. `prune` removed the earlier one, which alone had one of the mailboxes.

## Cause

It took a later backup for good enough if its total of `unreadable_bytes` was no greater.

## Fix

If the later backup lacks anything, `prune` also compares the two indexes. It keeps the earlier backup if that has the whole of an inode whose data, entries, attributes or name the later one lacks.
It keeps it too if either index cannot be read.

## Test

`prune_keeps_the_last_backup_of_a_file_although_a_later_one_lacks_no_more_bytes` loses rows in pairs of backups, and fails without the fix. It also checks that a backup with the same damage expires.

## Cost

While a volume's backups lack something, `prune` reads two indexes for each comparison, and holds their inodes' numbers in memory. It keeps more backups if the damage changes.

## Attack

An independent review read it, and found no case in which `prune` now removes a backup that it used to keep. On a real cluster, sound backups still expired, and those that remained could be restored.
The review did not damage a real cluster's volumes.
