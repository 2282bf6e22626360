# A test froze the store before its backup had begun

CI once refused `a_backup_that_waits_for_the_store_gives_way_before_deleted_files_fill_the_disk`. We do not have that run's output.

## How it showed

The test passed 27 of 27 runs on two cores of a busy machine, some beside busy loops. With the backup's thread held up for 3 s, it failed: the command said "cannot use the repository", and not "disk is filling up".

## Cause

The test froze the store 2 s after that thread had appeared. The thread has the lowest priority, and may not have opened the repository by then. A first request is rightly given up soon.

## Fix

The test first waits for the backup's entry in the catalog, which follows its snapshot. So does `a_frozen_object_store_holds_up_neither_fsync_nor_the_journal`.

## Cost and limits

It is only inferred that this race was the one in CI.

## Test

The changed test passes with the same delay.
