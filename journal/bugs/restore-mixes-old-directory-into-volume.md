# A restore mixed a directory's old files into the volume that had taken its place

Found by a review of the operator's tools.

## How it showed

A directory of mail was moved away, a volume was made at its path, and the mail was copied in. The new volume was backed up, and the volume above was not. A restore of a path above it then failed with `File exists`
if both backups had a name. Otherwise it succeeded, with expunged mail back inside the volume.

## Cause

The restore of a backup stopped only at the directories that were mount points in that backup. It did not stop at the paths that later backups fill.

## Fix

A directory that has files, and is at the top of another volume of the restore, is restored as `EMBERFS-DISPLACED-ID-N` beside it. So is a file or a symbolic link on the way to such a volume (`Taken` in `restore/tree.rs`).
The command names each. Leaving them out would lose mail, because the schedule backs a new volume up before anything has been copied into it.

## Test

`what_an_older_backup_has_in_the_place_of_a_volume_is_restored_beside_it`.

## Cost

One more lookup in the index for each volume. The report in JSON has a new field, `displaced`.

## Attack

A second review restored 42 random trees in which files, links and directories had been replaced by volumes, some nested, and compared each with a model. All were exact, with 93 displaced paths, and the first review's script passes.
A restore that is repeated after one more volume has had its first backup numbers the directories anew, and so mixes two users' files in one. Nothing says which path a displaced directory came from.

## Repair: a repeated restore chose other names

A review repeated a restore with `--overwrite` after one more mailbox had become a volume. `N` was a count, so a displaced directory got the name that another had had, and two users' mail was mixed.
`N` is now the inode's number in the backup. The case V2n fails without that, and the repair costs nothing. The restore still does not say which path each displaced directory came from.

## Attack on that repair

An independent review replaced directories, a file, a symbolic link and four hard links of one file by volumes, one at a time and in eight random orders. After each, the review restored into a new directory and, with `--overwrite`, into the same one. Every restore into a new directory succeeded.
In the four orders whose names were compared, each displaced name always had the same contents, and none held two users' files.
