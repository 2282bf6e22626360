# U4b. With 100,000 open files, old pages outlast a frozen daemon

## How it showed

After another node's fsync, `sendfile` gave old bytes for up to 28 of 60 files.

## Cause

The invalidator drops pages file by file, and has half a second for all of them.

## Fix

Only a mapping now brings a file into the kernel's cache, and `sendfile` is refused until one has ([M5](bug-m5-stale-page-cache.md)). The pages of files that have been mapped can still be stale in this way, and so can the sizes of so many files.

## Test

`only_a_mapping_brings_a_file_into_the_page_cache` in `promises`. The review's case can no longer be set up, because it fills the cache with `sendfile`. We did not run it again.

## Cost

That of M5.

## Attack

See [M5](bug-m5-stale-page-cache.md#attack).
