# BK10. A fixed directory was restored with a time that it had never shown

Found by a reading of the code, and listed among the smaller bugs at 1156deb3.

## How it showed

After a restore, `/` and the top of a volume with another inside had other times than before.

## Cause

The note had said that the time at which a directory became fixed is the wrong one. But that is what `stat` shows, so most such directories were right.
A volume's top took the times of its inode, which go on changing unseen. And `volume set-top` gave `/` a time that no backup had.

## Fix

Every directory above a restored volume gets the times that it showed. Above a volume, `set-top` changes only the `ctime`, as `chmod` does.

## Cost and limits

After a `set-top`, nodes of 0.4 show another time for `/`.

## Test

Case BK10.
