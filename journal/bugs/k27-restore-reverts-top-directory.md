# K27. Restoring the map brings back the top directory's old owner and mode

Found in development, and listed among the known issues of 0.2.

## How it showed

After `volume set-top` and a restore of an older snapshot of etcd, a node that started afterwards showed the old owner and mode.

## Cause

The setting is in the root volume's entry. The copies wrote back the entry's epoch and members, but took the rest from the map.

## Fix

The root volume's copies keep the latest setting in their journals, and the primary corrects an entry that has an earlier one.

## Test

`the_latest_owner_and_mode_of_the_top_directory_outlast_a_restore`, in the replication tests.

## Cost

None. A node that starts between the restore and the correction shows the old setting until then.

## Attack

A second review read the change, and found nothing.
