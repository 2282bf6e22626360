# AR3c. The backup of a half-restored inner volume passed for whole

Found by the independent test of the fixes of restores at 3b87add7.

## How it showed

A restore of `/` in place failed at the quota of `/v`. A backup of `/v` alone was then restored with exit code 0, and without the mail.

## Cause

Only the target's top had a marker, and that is in another volume.

## Fix

A restore in place gives each empty volume below its path a marker before it restores any file, and each other one during its turn. The marker has no terms, so a restore of that volume alone takes it over. It stays in a volume where a file may have been skipped.

## Cost and limits

One more synced file for each volume. Until all the volumes have been made, they are empty and have no marker.

## Test

Case AR3c, and `a_half_restored_volume_has_its_own_marker_until_either_restore_ends`.
