# `restore --overwrite` deletes a file that it then cannot replace (W2)

Found by a review of the operator's tools, who wrote none of the code.

## How it showed

A backup had one message linked into two mailboxes, and one of those had since become a volume. A restore with `--overwrite` deleted the live message there, and then failed to make the link. It exited with 1, but no repeat brought the message back.

## Cause

Only regular files were made under a temporary name. For a hard link, a symbolic link or a special file, the restore removed the name that was in the way, and then tried again.

## Fix

Those too are now made under a temporary name, with their attributes, and renamed into place. A link between two volumes still fails, but the live file stays. To restore such a tree, restore each of the new volumes' directories by itself.

A file that stands where the backup has a directory is still removed first, since the restore was told to give it up and has no other version of it.

## Test

Case W2, which is the review's script. It fails without the fix.

## Cost

Each such replacement takes one call more.

## Attack

An independent review restored hard links, symbolic links and FIFOs over themselves, and over files of other kinds. Owners, modes, times and link counts were right, and no temporary name was left.
A live directory in the place of a link was reported and kept with its file, and the restore succeeded once it had been removed. Nothing was found.
