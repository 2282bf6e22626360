# O8. `restore --keep-going` loses files that it does not name

Found by the review of 3d6dfa5, in its part on operation.

## How it showed

The restoring node lost its volume in a takeover. The command named 16 files, and said that the rest had been restored.
448 more were missing or empty.

## Cause

The fence's `EIO` was taken for a fault of one file. But it reports the loss of any writes that were not yet committed.

## Fix

`EIO`, `ENOTCONN` and `ECONNABORTED` from the target end the restore, even with `--keep-going`. The marker stays, and
the restore can be repeated with `--overwrite`.

## Test

`a_restore_does_not_keep_going_after_a_fence` fails without the fix. The case O8 passes.

## Cost

One such error on a local disk now ends the restore too.

## Attack

A second review read the fix, and ran nothing. Nothing was found.
