# U4b. With 100,000 open files, old pages outlast a frozen daemon

Found by the review of 3d6dfa5, in its part on what had not been checked.

## How it showed

After another node's fsync, `sendfile` gave old bytes for up to 28 of 60 files.

## Cause

The invalidator drops pages file by file, and has half a second for all of them.

## Fix

`sendfile` now waits at the gate, and then asks the daemon for its data ([M5](m5-stale-page-cache.md)). So it no longer depends on the invalidator's speed. A mapping still does.

## Test

`no_old_page_or_end_outlasts_a_pause_of_the_whole_node` in `promises`, in which the invalidator does not run at all.

## Cost

That of M5.

## Attack

See [M5](m5-stale-page-cache.md#attack).
