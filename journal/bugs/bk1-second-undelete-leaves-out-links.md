# BK1. A second `undelete` left hard-linked messages out of removed folders

Found by the independent test of backups at 1156deb3.

## How it showed

Each of 300 messages had a name in two folders, and the home was removed. After an `undelete` that was killed, or that named one folder, a second one exited with 0 and left names out: 58 of 600 in one run.

## Cause

A file with a name anywhere below the highest removed directory counted as renamed. The first command's names were taken for such renames.

## Fix

In a removed directory, only a name in that same directory counts, and only one that the trash's log does not have. Looking at the directory alone would double a message that Dovecot has moved since the first command.
So `cur` also counts for `new`, and both count for `tmp`.

## Cost

A second command doubled a message that had been filed in another folder, until [AR7](ar7-second-undelete.md) was fixed.

## Test

`a_second_undelete_completes_the_other_folders_and_doubles_no_message`.
