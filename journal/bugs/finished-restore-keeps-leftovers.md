# A restore that was finished after interruptions kept partial files, and the wrong owner on top

Found by a review of the operator's tools.

## How it showed

A restore of a home directory was interrupted, and so was its repetition with `--overwrite`. A third attempt succeeded. It left a partial `.restoring-*` file, and the directory belonged to root with mode 755.

## Cause

A file that replaces another is written under a random name, which no later attempt removed. That name then counted as one that has nothing to do with the restore, and such a target keeps its own owner and mode.
An empty marker, or an earlier attempt's `EMBERFS-MAYBE-MOVED-*`, had the same effect.

## Fix

A temporary name now ends with a checksum, so that no other file has one by chance. A restore that finds its own marker removes such files from each directory that it enters. It counts neither them nor the directory of moved files as
other names. An empty marker of the same user is taken for its own, since its writer had restored nothing.

A temporary file stays if it is in a directory that the later attempt's backups do not have, or if release 0.2 left it.

## Test

`a_restore_that_is_finished_after_interruptions_leaves_nothing_of_them`.

## Cost

A repeated restore lists each directory that exists already.

## Attack

A second review killed 55 attempts at 21 small restores at random moments, and then finished each. None kept a temporary file or a marker, or lacked a file, and the first review's script passes.
By reading, the only files of a user's that it can delete are one with a valid temporary name, and an empty one with the marker's name that the restoring user owns. Restores by users other than root were not tried.
