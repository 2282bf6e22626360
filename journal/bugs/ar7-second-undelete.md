# AR7. A second `undelete` doubled a filed message, or never reached an earlier file

Found by the independent test of the fixes of restores at 3b87add7.

## How it showed

In AR7a an mbox had been removed twice, and each command that named it brought back the later file again. In AR7b a message was brought back and filed in another folder, and a second command gave it its old name too.

## Cause

A named file came back even if it had another name, so the latest always took the place. And since the fix of BK1, only a name in the same folder counted as a rename.

## Fix

If a path names several files, those that have another name in its directory are passed over.
In a removed directory, each folder that has gained a file accounts for one that has lost it. Letting any other name count would have brought BK1 back.

## Cost

One more walk of each removed directory that is back. Nothing records a rename, so if two folders lack a message and one has gained it, the command may choose the wrong one of the two.

## Test

Cases AR7a and AR7b, and `a_filed_message_stays_out_of_only_the_folder_that_it_has_left`.
