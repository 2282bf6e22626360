# TT1. `prune` removed the backup that an unfinished restore needed

Found by the independent test of the operator's tools at 447e5fa2.

## How it showed

A home was lost, and one more backup was taken. Its restore from an earlier backup was interrupted. `prune` removed that one, and 70 of 100 messages were gone for good.

## Cause

Only the last backup before the marker was kept, and it counted as a good successor of all the older ones.

## Fix

While a volume's newest backup has a marker, `prune` keeps every backup without it. We did not go by the backups that the marker names, since an inner volume's marker names none.
A restore into another directory leaves no such marker, so its backups expire as usual.

## Cost

A forgotten marker keeps those backups, and erased mail in them, until it is removed. `run`, `verify` and `prune` all say so.

## Test

Case TT1.
