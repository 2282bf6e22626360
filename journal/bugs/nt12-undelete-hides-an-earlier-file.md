# NT12. `undelete` silently left out a file whose name was removed twice

Found by the second independent test of the operator's tools at 1156deb3.

## How it showed

An mbox was removed, made again by one delivery, and removed again. Only the small file came back, with exit code 0.

## Cause

The same as that of [BK4](bk4-undelete-hides-a-directory.md).

## Fix

That of BK4: the command names the earlier file, and fails.

## Cost

See BK4.

## Test

`undelete_fails_for_what_a_later_removal_of_the_same_name_hides`, by its `inbox`.
