# O6. A new cluster's schedule buries the old cluster's backups

Found by the review of 3d6dfa5, in its part on operation.

## How it showed

A new, empty cluster had a backup schedule before it was restored. It backed up its empty root volume, and a restore of everything then
succeeded with no files (O6a). A damaged newest manifest had the same effect at once (O6b).

## Cause

A scheduled backup must continue the history of the newest one. That check compared the cluster's name, the position and the inodes, and an empty
volume has no inode. If the manifest was damaged, the check was skipped.

## Fix

A backup's origin now has the cluster's id ([O1](o1-old-cluster-destroys-new.md)). For clusters without one, a volume with no inode does not continue a backup that has some.
If the newest manifest is damaged, the newest sound one is checked instead.

## Test

`the_schedule_of_a_new_cluster_does_not_bury_a_backup_whose_newest_manifest_is_damaged`, in `backup`. The review's cases O6a and O6b pass, and the first is run with the tests.

## Cost

If every manifest of a volume is damaged, its schedule stops and is reported as overdue until `emberfs backup run` is given.

## Attack

A second review read the change, and found nothing.
