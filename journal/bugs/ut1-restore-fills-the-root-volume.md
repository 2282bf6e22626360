# UT1. A restore of one volume filled the root volume, or failed while that was down

Found by the independent test of the fixes of the command and of backups, after 447e5fa2.

## How it showed

In a running site, `restore /a` copied a removed volume's mail into the root volume up to its quota, and deliveries there got `EDQUOT`. While the root volume was down, it wrote every file, failed, and left its marker.

## Cause

[AR1's fix](ar1-restore-by-volumes-lacks-a-home.md) was meant for a lost site, and wrote at the top of the mount in every restore in place.

## Fix

A restore writes there only if the cluster is not that of its backups. In their own cluster it warns, as it did before.

## Cost

A home that moved from the root volume after its destination's last backup is not brought back in a running site. The warning names the time, and the home is in the root's trash and backups.
In a new cluster those files still count against the root volume's quota, which the runbook sets after the restore.

## Test

Cases UT1a and UT1b.
