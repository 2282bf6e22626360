# F4. Killing only the invalidator leaves stale bytes for good

Found by the review of 3d6dfa5, in its part on the promises.

## How it showed

The node stopped. On its old descriptors, `sendfile` went on giving old bytes after an fsync elsewhere.

## Cause

The invalidator poisons the open files as the mount ends, and nobody did so in its place.

## Fix

Once the daemon has ended, the supervisor reads the open files from the recovery table, starts another invalidator, and has it poison them all. The supervisor does not do that itself, since dropping a page can block.

## Test

`no_page_or_end_of_file_outlasts_an_invalidator_that_is_killed` in `node`. The review's case passes.

## Cost

None. If the supervisor is killed too, the bytes still go stale ([M5](m5-stale-page-cache.md)).

## Attack

A second review read the change, and found nothing.
