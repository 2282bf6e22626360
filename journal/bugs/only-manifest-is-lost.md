# A restore leaves out a volume whose manifests are all lost (W3)

Found by a review of the operator's tools, who wrote none of the code. It is a gap in [the fix of O13c](o13c-lost-manifest-unnoticed.md).

## How it showed

A volume's only manifest was lost, and the backup of the volume above was older than that volume. `restore /` exited with 0, without the volume and without a word of it.

## Cause

A receipt without its manifest stopped a restore only if an earlier backup of the same volume would have been read in its place.

## Fix

It now also stops the restore if the volume has no later backup that is old enough, unless a volume further in holds the whole path. `--keep-going` restores the rest.

## Test

Case W3, which is the review's script. It fails without the fix.

## Cost

If the volume whose manifests are lost had been removed, the restore needs `--keep-going` although nothing is missing, as it does for a damaged manifest.

## Attack

An independent review lost a volume's only manifest. Restores of that volume, of a file in it and of `/` stopped, also after `prune`. Those of other volumes, of an earlier time, and after the volume's next backup succeeded.

The review found one gap. If a removed volume once had the same path and still has a backup, that counted as another backup of the new volume. The restore then exited with 0, and said that the volume had been removed.
Now only a later backup makes up for a lost one. Case W3b is that review's script, and fails without this repair.

A second review attacked the repair. A lost manifest stopped a restore if it was the newest of its volume, or the newest at the time given. It did not stop one of a volume beside or below it, or one after the volume's next backup. That review found nothing.
