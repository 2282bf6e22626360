# U6. After a pause of a whole node, `sendfile` gives tens of thousands of stale blocks

## How it showed

A million blocks were read on a node, and overwritten elsewhere while its three processes were paused. `sendfile` then gave up to 64,447 old ones.

## Cause

After the pause, the invalidator dropped the cached pages while programs were already reading them.

## Fix

Only a mapping now brings a file into the kernel's cache, and `sendfile` is refused until one has ([M5](bug-m5-stale-page-cache.md)). The pages of files that have been mapped can still be stale in this way.

## Test

`only_a_mapping_brings_a_file_into_the_page_cache` in `promises`. The review's case can no longer be set up, because it fills the cache with `sendfile`. We did not run it again.

## Cost

That of M5.

## Attack

See [M5](bug-m5-stale-page-cache.md#attack).
