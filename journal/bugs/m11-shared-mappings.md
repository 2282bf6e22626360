# M11. A store to a shared mapping is read, and then lost

Found by the review of 3d6dfa5, in its part on the mount.

## How it showed

With `shared_mappings = true`, a program stored to a mapping. `sendfile` gave those bytes, and the file never had them.

## Cause

The kernel sends no request when it maps a file or dirties a page, so the daemon could refuse a store only at writeback.

## Fix

`shared_mappings` is removed, so every shared mapping gives `ENODEV`. A configuration or a command that sets it gets an error that says why. `shared_mappings = false`, which 0.2 wrote into
every configuration, is still accepted.

## Test

`the_option_and_the_setting_of_earlier_releases_are_refused` in `shared_mappings`, with `shared_mappings_are_refused` in `posix`. The review's case can no longer start its cluster.

## Cost

Cyrus needs shared mappings, and is no longer supported. A node of 0.2 that has the setting must be restarted without it, and cannot be upgraded by a reload.

## Attack

A second review read the change, and found nothing.
