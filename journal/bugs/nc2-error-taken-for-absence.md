# NC2. A failed XFS took its server's mount down

Found by the independent test of the core and its disks at 1156deb3.

## How it showed

The disk of `data_dir` failed its writes, and XFS shut itself down. Each new daemon exited with "File exists", so every call on that server gave `EIO`, though two copies were sound.

## Cause

Such an XFS fails `stat` too, and `Path::exists` takes any error for absence. So the daemon tried to make the mount point, and got an error that does not mean a failed disk.

## Fix

The fix of [ST1](st1-copy-under-the-mount-point.md) had already made the case pass, because its check meets the `EIO` first. The mistake itself was still there, and these places now pass the error on:

- The making of a node's directories, the notes of its last run, and the signs that a directory has been used.
- The opening of the index, where an error meant "its index is missing", and so could set the store aside.
- The draft of a rebuild, the name for what is set aside, and the ballast.
- The listing of a slow disk, which left out all of a volume's packs.

Two places cannot fail, and take the safe side. A request for a rebuild counts as made while the disk gives `EIO`. A segment counts as not yet deleted, so that an erasure does not end early.

## Cost

None.

## Test

Case NC2, which fails at 1156deb3, and `an_index_that_cannot_be_looked_up_is_not_called_missing`. The other places have no test of their own.
