# U4a. With 30,000 open files, a takeover fails calls

Found by the review of 3d6dfa5, in its part on what had not been checked.

## How it showed

On a node with that many files open through its mount, calls gave `EIO` for one to seven seconds after the primary had died. Other nodes were not affected.

## Cause

A new primary does not know what a node's kernel has missed, so it invalidated every open file at once. The node's renewal and all its calls waited behind those messages and their lookups, and the primary
sent the unacknowledged ones again five times a second. Ending the poisoning ([M5](m5-stale-page-cache.md)) was not enough: the review's case still failed.

## Fix

The primary registers all the callbacks, but has only 64 of a node's invalidations outstanding. It sends one out of turn if the node makes a call on that file, or if a reply waits for it. It does not read the other inodes.
An `fsync` or a lock still waits for the invalidation of its own file.

## Test

`a_new_primary_invalidates_many_files_a_few_at_a_time_and_those_in_use_first` in the engine's directed tests. The review's case passes with 30,000 and with 60,000 files. It takes over a minute and judges speed, so CI does not run it.

## Cost

None in a format. With so many files, `FIONREAD` and an append's offset can rest on an old size for some seconds after an outage, until the file's turn comes or a call on it has been answered.

## Attack

Not attacked yet.
