# BK6. After an erasure and a rename, a restore called a sound backup unreadable

Found by the independent test of backups at 1156deb3.

## How it showed

`/v/site/ada` was erased, and `site` was renamed. A restore of `/` warned that a backup could not be read in full, and made the erased user's directories, empty.

## Cause

A removal gets its path from the tree at the time of the backup, so the erasure's path no longer covered it. The restore then asked for files that had been freed.

## Fix

A removal whose file is not in the backup is passed over, unless the backup says that it lacks damaged data.

## Cost

One more lookup in the index for each removal.

## Test

`a_restore_passes_over_erased_files_whose_path_has_since_been_renamed`.
