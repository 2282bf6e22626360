# RC1, RC4. A damaged inode or directory kept a node down, or without its copies

Found by the independent test of the core and its disks at a3776512.

## How it showed

One file that gave `EUCLEAN` made the node exit at each start. With a bad sector in the directory of the segments, it tried to rebuild its index for ever.

## Cause

Only `EIO` from a file counted as damage.

## Fix

`EUCLEAN` and `EBADMSG` count too, and so does a listing of the segments that fails twice while the rest of the disk answers. The index is then rebuilt, or the store is set aside.

## Cost

None. A bad sector in another of the node's directories still needs the disk to be repaired.

## Test

The cases RC1a to RC1c, and RC4.
