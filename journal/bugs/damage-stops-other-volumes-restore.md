# One damaged object stops the restore of intact volumes, even with `--keep-going`

Found by a review of the operator's tools.

## How it showed

A review of the operator's tools found it. One bit was flipped in the root volume's only index table. `restore / --keep-going` then restored nothing, and nor did the restore of one mailbox in a volume whose backup was good.
A damaged or lost manifest of any one volume did the same.

## Cause

The plan reads every volume's manifest, and looks in the backups above each volume to see whether it had been removed. It passed on any damage before `--keep-going` was looked at. So did the first read of the outermost volume's index.

## Fix

The plan now records such damage, leaves out a volume whose manifest cannot be read, and keeps one that may have been removed. Without `--keep-going` the restore fails before it writes anything, and names that option.
With it, the restore reports the damage like a skipped file, restores the rest, leaves its marker, and fails.

## Test

`damage_to_one_volumes_backup_does_not_stop_a_restore_that_keeps_going`.

## Cost

With `--keep-going` and damage above it, a volume that had been removed can come back. The restore says so.

## Attack

A second review backed up four volumes, which were nested up to three deep, and then flipped a bit in each object of the repository in turn, or deleted it. Of 146 restores of `/`, with and without `--keep-going`, none succeeded with a wrong
tree. With `--keep-going`, at most one of the four volumes' sample files was missing, unless the repository's own `config` was hit. Damage to several objects at once was not tried.
