# AR1d. In its own cluster, a restore neither brought back a moved home nor warned

Found by a reading of the code that [UT1](ut1-restore-fills-the-root-volume.md) had left, and by the independent test of the operator's tools at 20302243 (VT3).

## How it showed

A home had moved from the root volume after its destination's last backup. A restore of that destination in place exited with 0, with none of 20 messages and no warning.

## Cause

[AR1's second fix](ar1-restore-by-volumes-lacks-a-home.md) worked out the time to warn of, and no longer passed it on. UT1's fix then stopped writing those files in the backups' own cluster, and relied on that warning.
No test saw it, since in a cluster that is under a minute old the restored volume itself causes the same warning.

## Fix

The warning is given again. And the files are written in their own cluster too, if they take at most a tenth of the bytes and files that the root volume has free. The search that finds them adds up their sizes first.
Where the trash has a gap, it counts the earlier backups whole. A failure at the root volume leaves the warning, and does not fail the restore.

## Cost

A restore in a running site can take that tenth for each volume that has lost files. If the root volume is down, it waits some seconds for it. Larger amounts are only warned of, since they would cost deliveries, as in UT1.

## Test

Case AR1d for the warning, and `a_restore_in_the_backups_own_cluster…` for the files. Cases UT1a and UT1b still pass.
