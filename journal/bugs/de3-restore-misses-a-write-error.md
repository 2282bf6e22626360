# DE3. A restore missed a local disk's write error

Found by the independent test of our assumptions about Linux at 1156deb3.

## How it showed

A thin device was full for a moment during a restore. Either the restore was resumed, or another program ran `sync -f`. It exited with 0, and after a remount over half of 200 files were wrong.

## Cause

The restore relied on one `syncfs` at its end, through a new descriptor, which reports only an error that nobody has seen. A second attempt trusted sizes and times, which a failed writeback leaves intact.
The restore did the same to others: on emberfs, `take_earlier_loss` used up the report of a loss that their `syncfs` was to get.

## Fix

Each file is synced before it gets its name. The descriptors for the last sync are opened before the first change in each file system and volume. On emberfs the restore calls only `fsync`,
which commits the volume, and which fails for good on those descriptors if the restore has been fenced. The marker no longer needs the boot's id, so a restore also resumes after a reboot.

## Cost

An `fsync` for each file, and an open descriptor for each volume. A restore of 5,000 files of 4 KB into a volume took 1.44, 1.43 and 2.03 s, in turns with 0.97, 0.72 and 2.33 s before the fix.
That is only a rough figure: the machine was overloaded, the data was on tmpfs, and only the old command was a release build. We have not measured a real disk, where the cost will be higher.

## Test

`a_file_that_cannot_be_synced_is_not_published_and_replaces_none`.
