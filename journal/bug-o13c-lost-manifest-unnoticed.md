# O13c. The loss of the newest manifest goes unnoticed

## How it showed

With the newest manifest deleted, `verify` passed, and a restore succeeded without the newest mail.

## Cause

The manifest was the only record that its backup existed.

## Fix

After its manifest, a backup writes an empty receipt under `newest/`, and deletes the earlier ones. If a receipt is
later than the volume's newest manifest, `verify` fails, and a restore that would have used that backup is refused.
`--at` reaches the earlier ones, and the next backup ends the error. We did not keep a second copy of each manifest,
because the `prune` of release 0.2 would leave those behind without their objects.

The loss of an older manifest still looks like the work of `prune`.

## Test

`the_loss_of_the_newest_manifest_fails_the_restore_and_the_verification` fails at 3d6dfa5. The case O13c passes.
`known_bug_the_loss_of_an_older_manifest_passes_the_verification` shows what remains.

## Cost

Three more requests for each backup, and more listings for `verify` and `restore`. Release 0.2 ignores the receipts.

## Attack

A second engineer read the fix, and ran nothing. The receipts of nested volumes do not delete each other, and the loss of a volume's only manifest fails the restore at its mount point.
