# NT9. A restore brought back erased mail from a removed volume

Found by the second independent test of the operator's tools at 1156deb3.

## How it showed

A home had moved out of a volume, whose only remaining backup had it in its trash. Both paths were erased. A restore put all 30 messages among the files that may have been moved.

## Cause

An erasure was recorded for another volume only if one of its backups had the path in its tree.

## Fix

The trash counts too. Recording it for every volume above would have been simpler, but `--status` would then wait for a purge of volumes that never had the mail.

## Cost

`erase` and its `--status` scan the index of each backup above the path's volume that has removals.

## Test

Case NT9.
