# W5. A restore drops a moved message that had a second hard link

Found by an independent review.

## How it showed

A message was linked into two mailboxes of one volume, as Dovecot does for two recipients, and was in a backup. One of its names was moved to another volume, and the source was backed up again.
The restore succeeded without that name, and its note said that a file of that age was safe.

## Cause

The [search for moved files](o13b-mailbox-moved-between-backups.md) compared inodes, and this inode still existed.

## Fix

For a file that has several links in the earlier backup, the search also compares the directory entries, and restores each name that is gone.
Comparing the number of links would miss a file that has gained another name meanwhile.

## Test

The case W5 is the review's script. It and the two tests named `a_moved_link_is_restored_…` fail without the fix.

## Cost

`EMBERFS-MAYBE-MOVED-ID` also gets a copy of a file with several links that was only renamed. If an earlier backup has such files, the search reads both indexes twice, and holds those files' numbers in memory.

## What remains

A file may have one name in the earlier backup, get a second, and then lose the first by a move. Its bytes are restored under the second name only.
The two backups then look exactly as they do after a rename. `known_bug_a_files_only_name_is_restored_if_it_moved_after_the_file_got_another` shows it.

## Attack

An independent review moved a directory that held two of a file's four names, a name that another file then took, one name of a symbolic link, and both names of a file.
The moves were spread over two backups of the source. Every moved name was restored, and a directory that had only been renamed was not copied. The review found nothing.
