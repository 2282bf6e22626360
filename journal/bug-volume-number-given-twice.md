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
