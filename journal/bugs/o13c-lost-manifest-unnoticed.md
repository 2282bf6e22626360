# O13c. The loss of a manifest goes unnoticed

Found by the review of 3d6dfa5, in its part on operation.

## How it showed

With the newest manifest deleted, `verify` passed, and a restore succeeded without the newest mail.

## Cause

The manifest was the only record that its backup existed.

## Fix

After its manifest, a backup writes an empty receipt under `receipts/`, and `prune` deletes the receipt before the manifest. If a receipt has no manifest,
`verify` fails, and a restore that would have used that backup is refused. `--at` reaches the earlier ones. The error ends when `prune` would have removed that backup.
We did not keep a second copy of each manifest, because the `prune` of release 0.2 would leave those behind without their objects.

That `prune` does not delete receipts either. So until a cluster is finalized, only each volume's newest backup has one.

## Test

`the_loss_of_the_newest_manifest_fails_the_restore_and_the_verification` fails at 3d6dfa5, and so does
`the_loss_of_an_older_manifest_fails_the_verification_until_it_would_have_expired`. The case O13c passes.

## Cost

One more request for each backup and for each that is pruned, and more listings for `verify`, `prune` and `restore`. After `finalize`, a `prune` by release 0.2 makes `verify` report what it has removed as lost.

## Attack

A second review read the fix, and ran nothing. The receipts of nested volumes do not delete each other, and the loss of a volume's only manifest fails the restore at its mount point.

A third review read the receipts of older backups against a `prune` that races with a backup, and found nothing.
