# RL11. An `fsync` did not wait for the volume's changes after its file's last one

The independent test of the clients at a3776512 found this.

## How it showed

Under the library, a process wrote a file, made a directory, and synced the file. The `fsync` returned while the `mkdir` was uncommitted.

## Cause

The primary held an `fsync` only until the last record of its own file was committed.

## Fix

It now also waits for the volume's last change that has returned to any process.

## Cost

An `fsync` can wait for one more commit, even if its own file has nothing to commit. We did not measure that.

## Test

`an_fsync_commits_the_changes_that_returned_after_its_files_last_one` in the engine, which failed before the fix.
