# `status` takes another cluster's backup for a volume's last good one

Found from a test that failed on a very busy machine.

## How it showed

`the_schedule_of_a_new_cluster_does_not_bury…` failed at a load of about 250 on 32 cores, because the new cluster reported an overdue backup as soon as it had started. The old cluster's backup was over a minute old by then.

With the usual interval the same cause gives a wrong answer. A rebuilt cluster, or a volume that was made again, showed the age of its predecessor's backup as its own. The schedule reported nothing until that backup was an interval old.

## Cause

A node took the newest id under the volume's path for its last good backup, without reading the manifest.

## Fix

The node reads that manifest, and counts it only if it is sound and names this cluster and volume. Otherwise a backup is due at once, and its refusal shows in `status`.
Two clusters that 0.2 founded under one name still look alike here. The backup itself tells them apart when it is due.

## Test

`a_backup_of_another_cluster_is_not_the_last_good_one`, which fails without the fix. The test that failed is unchanged.

## Cost

Each node reads one manifest for each of its volumes every 15 minutes, and one more for each scheduled backup.

## Attack

An independent review started the schedule on three backed-up volumes, and found no wrong answer. An untouched one kept its backup's time. One that had been removed and made again showed no backup, and its primary showed the refusal.
One whose newest manifest was damaged got a new backup at once. If a volume's only manifest is damaged, the schedule refuses, and its message blames an earlier volume or another cluster.
