# A lost backup looked pruned, and `prune` stopped or passed over objects

Found by a reading of the code, and listed among the smaller bugs at 1156deb3. The stale listing was a lead of the independent test of backups.

## How it showed

- `verify` passed if an older backup had lost both its manifest and its receipt, and `restore --at` took the one before.
- One manifest with `EIO` stopped every `prune`.
- `prune` succeeded and removed nothing if a stale listing had a deleted manifest.
- The files `*#1` of interrupted uploads stayed for ever, with whatever mail they held.

## Cause

The receipt was the only evidence of a complete backup, since a catalog also names backups that died. The other three were cases that `prune` left out.

## Fix

At version 4, a complete backup enters `done/ID` in its catalog, and `prune` takes that out before it deletes anything. If it cannot, as on a full disk, it does so afterwards.
We did not record the pruned backups instead, since all that an earlier release had pruned would then look lost.

An expired manifest with `EIO` is removed once a later backup has been read in full. Any other is kept, with all older objects, and the command fails after the rest of its work.
`prune` starts again without a manifest that has gone, and removes the unfinished files of backups that have no lock.

## Cost and limits

A backup and a `prune` each write the catalog once more. Release 0.4 ignores the new lines, and its backups drop them. If its `prune` command is given by hand, `verify` misses what that has removed until this release's `prune` expires it.
A backup whose catalog is lost as well still looks pruned.

## Test

The tests in `upkeep_tests.rs`.
