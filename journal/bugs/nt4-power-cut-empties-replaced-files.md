# NT4. A power cut in `restore --overwrite` left empty files in place of synced ones

Found by the second independent test of the operator's tools at 1156deb3.

## How it showed

`DIR` was on XFS, which was shut down without a flush in the middle of a restore. Of 100 files that had been synced, 90 were then empty.

## Cause

The restore renamed each new file over the old one before any sync. ext4 flushes the file before such a rename, and XFS does not.

## Fix

That of [DE3](de3-restore-misses-a-write-error.md): a file is synced before it gets its name.

## Cost

As for DE3.

## Test

`a_file_that_cannot_be_synced_is_not_published_and_replaces_none` shows that the sync precedes the rename.
