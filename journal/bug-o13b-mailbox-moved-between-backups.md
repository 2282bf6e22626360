# O13b. A mailbox that moves between volumes can be in neither backup

## How it showed

Two volumes were backed up. A mailbox was then moved from one to the other, and only the first was backed up again. A
restore succeeded without the mailbox.

## Cause

Each volume is restored from its own newest backup. A move between volumes is a copy and a deletion by `mv`, so the file
system never learns that the two belong together.

## Fix

It is not fixed, and we built no attempt. A common cut for each round of backups would narrow the window, but would not
close the case above, where only one volume is backed up. To a restore, that case looks exactly like a mailbox that was
deleted. Only two rules would close it: always to back up every volume together, or to restore only from rounds that
covered them all. With either, one volume that is down holds back the backups of all the others. Nothing is lost
meanwhile: the earlier backup has the mailbox, and the second volume's next backup has it too.

## Test

The case O13b in `testing/reproductions` is an expected failure.

## Cost

None.
