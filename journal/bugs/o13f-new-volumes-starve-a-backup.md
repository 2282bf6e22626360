# O13f. A backup fails while volumes keep being made inside its own

Found while attacking [an earlier fix](new-volume-looks-removed.md#a-later-attack).

## How it showed

Beside a loop that made about ten volumes a second, `backup run` of the volume above failed after its ten attempts.

## Cause

A backup must not lack the mount point of a volume whose own backup has an earlier date, or a restore takes that volume for removed. So the node gave up a snapshot if any mount point had been made since.
The time in between includes the wait for a digest and the writing of the backup's lock, so each attempt was likely to meet another new volume.

## Fix

A node that finds its snapshot outdated now tries once more, in a way that new volumes cannot spoil (`Repository::back_up_ahead`).

1. It writes a second lock, which is dated 2 s ahead.
2. It has the primary confirm that no mount point was made after the end of the node's own log, which is only moments behind. It asks again for up to a second.
3. It waits for a snapshot that includes that record, and backs it up as usual.

A volume that this snapshot lacks was made after the second lock was written. Its first backup is dated after every lock above it, so it is later than that lock's date. If the backup above has a date that is no later than that,
the two are in the right order. If the node was too slow for that, the old check applies. The second lock stays until the manifest exists, and only dates are compared, so safety does not rest on any clock.

## Test

The case O13f backs up the root volume five times, to a store that takes 300 ms to write a lock, while one loop makes volumes and another backs those up. Every run must succeed, and no restore may leave out a volume that has a backup. It fails without the fix.
`a_snapshot_may_lack_a_new_volume_only_within_the_margin` checks the order of the dates, and that a slow node is still refused.

## Cost

Only a backup that would have been given up does anything new. While it runs, the first backup of a volume inside it can be dated up to 2 s late, so `restore --at` finds that backup 2 s later than it could.
A node that dies meanwhile leaves two locks instead of one, and `prune` removes both after six hours.

## Attack

An independent review made 582 volumes in 35 s, in the root volume and in one below it. Two loops backed up the newest, and another backed up both volumes above and ran `prune --keep-last 1`.
All 75 further backups of the root volume succeeded, and no restore's plan left out a volume that had a backup. `verify` passed, and no lock was left. The nodes' clocks agreed, and no node failed. Nothing was found.
