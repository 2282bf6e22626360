# NT5. After its disk had lost power, a resumed restore kept files of zeros

Found by the second independent test of the operator's tools at 1156deb3.

## How it showed

`DIR` was on ext4, which lost power and was mounted again without a reboot. The second attempt exited with 0, and 10 of 101 files were wrong.

## Cause

The marker took an unchanged boot for proof that no data was lost. A file's size and times reach ext4's journal before its bytes, and the restore compared only those.

## Fix

That of [DE3](de3-restore-misses-a-write-error.md): a file that has its name has been synced, whatever has happened to the disk since.

## Cost

As for DE3.

## Test

`a_file_that_cannot_be_synced_is_not_published_and_replaces_none` shows that the sync precedes the rename.
