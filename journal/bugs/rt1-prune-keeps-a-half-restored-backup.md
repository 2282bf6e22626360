# RT1. `prune` removed the last whole backup in favour of a half-restored one

Found by the independent test of the operator's tools at a3776512.

## How it showed

A restore in place was interrupted, and the volume was backed up and pruned. `verify` passed, but the restore could not resume, and 153 of 200 messages were gone.

## Cause

Only a restore knew of the marker.

## Fix

A backup replaces an expired one only if that has all its markers too. `verify` fails if a volume's newest backup has one. Both find markers in the index, so this holds for the backups of earlier releases too.

## Cost and limits

`verify` scans each volume's newest index, and a `prune` that removes a backup scans its successor's. While a marker stays, no backup from before it expires. `run` and `status` do not mention it.

## Test

Cases RT1a and RT1b. The first fix missed the marker of a directory whose name is not UTF-8, since its text has lost those bytes. Such a marker now always counts (case BB8).
