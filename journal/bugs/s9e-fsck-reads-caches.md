# S9e. `fsck` read the caches instead of the disk

Found by the review of 3d6dfa5, in its part on storage.

## How it showed

With every table of a node's index ruined on its disk, `fsck` said that all three copies agreed.

## Cause

`fsck` and the scrub read through RocksDB's block cache, which has every block that was lately written. They read the contents of files through the page cache in the same way.

## Fix

Both also read the index through a second, read-only instance that has no cache and uses direct I/O (`rocks/src/verify.rs`). An error counts as damage only if it repeats, since a compaction can delete a table under that instance.
A block of a file that is in the page cache is compared with the disk. If they differ, the segment is dropped from the cache, and the damage is then met and repaired as usual.

## Test

`fsck_and_the_scrub_find_damage_to_a_table_whose_blocks_are_cached` and `fsck_finds_damage_to_a_block_that_is_in_the_page_cache`, in the `service` tests of `rocks`. The review's case passes.

## Cost

`fsck` and the scrub read the index twice, and make one direct read for each cached block. Their limits on the rate still hold.

## Attack

A second review ran `fsck` 12 times in 70 s, beside three writers that kept the index flushing and compacting. No false damage was reported.
