# A restore's marker was overlooked after a rename, or stayed where nothing was missing

Found by the independent tests of the operator's tools, and listed among the smaller bugs without a test.

## How it showed

1. A home's restore in place failed, and the home was renamed. Later backups passed for whole: `verify` and a restore succeeded, and `prune` removed the last whole backup.
2. If the marker was another user's, a path below it passed too.
3. A restore of the volume then brought every file back, and left the home's marker. Later backups were refused, and the home's next restore read the old backup.
4. `--keep-going` left a marker in a sound volume that it restored beside a damaged one.

## Cause

A marker counted only at the path in its text, which told a restore in place from one into another directory. Only root's and the caller's counted above a path.
A restore did not look at the markers below its target. And one counter of skipped files served the four volumes that are restored at once.

## Fix

A marker's terms say whether its restore was in place, and it then counts wherever it is. One function judges a marker for `run`, `verify`, `prune` and the restore, at a path or above it.
A renamed directory may only have been put aside, so a restore treats it like another user's marker: it writes every file, and then fails.

A restore removes a marker below its target as it enters that directory, if it reads all the backups that the marker names, and the marker is not locked. Its own marker says the same from then on.
From another backup it may lack the files that the earlier restore was for, so that marker stays, and is named. Skipped files are counted for each volume.

## Cost and limits

A half-restored directory that is put aside now fails `verify` until it or its marker is removed. A backup that has a marker is scanned twice.
Release 0.4's markers have no terms, and so count only at their first path.

## Test

`backup::markers`. Five of its six tests fail without the fix. The sixth shows that an unfinished restore into another directory still spoils no backup.

## A marker among the files that may have moved (XT1)

The independent test of this fix found a regression. A restore copied a removed volume's last tree into `EMBERFS-MAYBE-MOVED`, with an old marker in it. That marker now counted there, so every later backup of the root volume passed for half restored.
Markers and temporary files are now left out of those trees, as they were of the removals. Case XT1 shows it.
