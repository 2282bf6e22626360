# A volume's number was given again after the root volume and the map had both gone back

Found by reading, while the nodes were being made to repeat the orders to remove volumes.

## How it showed

The root volume lost its disks, and etcd was restored from a snapshot that lacked a volume whose nodes were down. The next `volume create` gave a new volume that volume's number. The old one's nodes then held other data
under the same number. Had the old one been removed, a repeated order could have erased the new one.

## Cause

The root volume counts the numbers, and the map lists those in use. Each makes up for the other, but not if both go back.

## Fix

After an accepted loss, the root volume's primary skips 8,192 numbers beyond the greatest that it or the map knows (`skip_lost_numbers`), as it does for inode numbers. That needs version 2, and covers as many volumes made since the snapshot.

## Test

The case V1j.

## Cost

Each such loss uses up that many of about a million numbers, and as many again for each takeover in the next ten seconds.

## Attack

A tester had a number given twice in three ways: by a second loss from the same snapshot, which skipped to the same number; by older images of the root volume's disks, which need no accepted loss; and in a cluster that 0.2 had founded,
whose emptied nodes start at version 1. A node that had been down then repeated its order to remove the old volume, and all three copies of the new one were erased.

## Repair: skip a random distance after a restore

The first `volume create` after a restore of etcd now skips between a 64th and a 16th of the remaining numbers, at random, unless every node has checked in since. A node that has checked in has put its volumes and removals back in the map.
A key in etcd notes that the skip is done. That works at either version. A node also no longer repeats an order to a volume whose path differs from the removed one's.

The cases V2j and V2k fail without the skip, and `an_order_is_not_repeated_to_a_volume_at_another_path` tests the second rule. Each such restore uses up about 4% of the remaining numbers.

**What remains.** An order still names a volume only by its number and path. If both histories made k volumes, they share a number with a chance of about k in 25,000. Nothing is skipped if the restore goes unnoticed, or if etcd was started empty.
The new volume is then erased if it also has the removed one's path, or if the node with the order never knew that path. Closing that needs a random id for each volume, in its entry and in the order.
