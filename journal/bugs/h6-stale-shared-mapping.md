# H6. Under the library, a shared mapping returns old data after an fsync

Found by the review of 3d6dfa5, in its part on the project's history.

## How it showed

With a node's daemon and invalidator frozen, a read-only shared mapping there gave old bytes after another node's fsync had returned.

## Cause

A mapped page is read without any system call, and cannot expire.

## Fix

`shared_mappings` is removed, so every shared mapping gives `ENODEV`. A configuration or a command that sets it gets an error that says why. `shared_mappings = false`, which 0.2 wrote into
every configuration, is still accepted.

## Test

`the_option_and_the_setting_of_earlier_releases_are_refused` in `shared_mappings`, with `shared_mappings_are_refused` in `posix`. The review's case can no longer start its cluster.

## Cost

Cyrus needs shared mappings, and is no longer supported. A node of 0.2 that has the setting must be restarted without it, and cannot be upgraded by a reload.

## Attack

A second review read the change, and found nothing.
