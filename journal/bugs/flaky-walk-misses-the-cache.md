# A walk over many files missed the cache when the cluster was on tmpfs

Found by the review of 3d6dfa5, as a flaky test.

## How it showed

`a_walk_over_many_files_takes_few_round_trips_and_no_more_memory` failed in every run of the review, which blamed its three or four cores. It demands over 10,500 cache hits.
We counted about 11,900 on two, three and 26 cores with the cluster on ext4, and about 8,850 on the same cores with `TMPDIR` on tmpfs.

## Cause

An engine thread reads contents with `RWF_NOWAIT`, so that it never waits for a disk. tmpfs refuses that flag. So every digested file counted as being on the disk,
and its contents never came with the reply to its `open`.

## Fix

On tmpfs the read is made without the flag.

## Test

`contents_on_tmpfs_need_no_fetch_once_their_segment_is_open` failed before the fix. The walk now passes with `TMPDIR=/dev/shm`, unchanged.

## Cost

An engine thread can wait for a page of tmpfs that has been swapped out.

## Attack

A second review read the change, and found only that cost.
