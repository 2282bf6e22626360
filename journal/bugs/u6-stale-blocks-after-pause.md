# U6. After a pause of a whole node, `sendfile` gives tens of thousands of stale blocks

Found by the review of 3d6dfa5, in its part on what had not been checked.

## How it showed

A million blocks were read on a node, and overwritten elsewhere while its three processes were paused. `sendfile` then gave up to 64,447 old ones.

## Cause

After the pause, the invalidator dropped the cached pages while programs were already reading them.

## Fix

`sendfile` now waits at the gate, and then asks the daemon for its data ([M5](m5-stale-page-cache.md)). Without the gate it is refused, unless the file has been mapped.

## Test

`no_old_page_or_end_outlasts_a_pause_of_the_whole_node` in `promises`. The review's case passes, with no wrong block in a million.

## Cost

That of M5.

## Attack

See [M5](m5-stale-page-cache.md#attack).
