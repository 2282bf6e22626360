# J35. `fsck` passed a copy whose index it could not check

Found by [the check of limits](../checks/limits.md).

## How it showed

After four failures that were no sign of damage, the check of the index's tables skipped the rest of its keys, and `fsck` went on to succeed.

## Cause

A step that had given up returned the same as one that had reached the end.

## Fix

It now says that it has failed. `fsck` tries again, and then reports that copy as not checked. The background scrub goes on to its next pass, which checks those keys again.

## Cost

None.

## Test

`keys_that_cannot_be_checked_are_not_passed_over`.
