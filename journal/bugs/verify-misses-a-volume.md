# `verify` passed although a volume had no backup

Found by the review of the known issues at 1156deb3.

## How it showed

With a volume that had never been backed up, `verify` exited with 0, and a restore of `/` then failed. It also passed on an empty repository, and after the loss of both the manifest and the receipt of a volume's newest backup.

## Cause

It judged only the backups that it found.

## Fix

`verify` also checks each volume that the newest set above it names, and fails if there is nothing to verify. `list` reports a manifest that gives `EIO`, and goes on.

We suspected that a `prune` hides a lost manifest. It does not: it keeps the receipt until that backup would have expired. An older backup that loses its receipt too still goes unnoticed.

## Cost

One more read of each volume's newest manifest. A site that leaves a volume out of its backups on purpose must verify the others by their paths.

## Test

`verify_misses_a_volume_without_a_backup_and_a_backup_that_has_left_no_trace`. `a_prune_does_not_hide_the_loss_of_a_backup_that_it_would_keep` passed before the change too.
