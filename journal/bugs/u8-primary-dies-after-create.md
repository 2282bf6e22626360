# U8. A primary that dies just after `volume create` leaves the volume waiting for the operator

Found by the review of 3d6dfa5, in its part on what had not been checked.

## How it showed

One replica paused for a moment, during which the volume was made, a file was fsynced, and the primary died. Both replicas were up, but the
volume stayed down, and after `give-up` it asked for `accept-loss`.

## Cause

A copy that has never followed a primary could not be told from one whose disk has been emptied (R13, R17).

## Fix

A daemon knows the difference if the volume was made while it ran. It sees the volume's first entry arrive, with a number greater than any in its
first listing of the map. No earlier daemon of that node can have acknowledged anything of such a volume, so the copy votes as one that has
lost nothing. Waiting for all three copies instead would have stopped `volume create` whenever one is down.

## Test

`a_copy_that_saw_its_volume_made_takes_part_in_a_takeover_without_having_followed`, in the replication tests. The review's case U8 passes, and is run with the tests.

## Cost

None. **What remains.** A node that was down when the volume was made, or that has restarted since, must still catch up once before it counts. So must
one whose watch skipped the first entry. A fix for that was built and taken out again, because it could lose data
([C1](c1-restart-beside-dead-node.md#what-remains-a-machine-that-reboots-or-loses-its-disk)).

## Attack

A second review read the change, and forged an entry in epoch 0, which founded nothing.

## Why the rest is a limit

We looked at it again, and built nothing. The surviving replica sees the same disks and messages in two histories. In one, the third copy was down all along. In the other, it committed writes with the primary
while the survivor was cut off, and then lost its disk. Serving would lose those writes.

The primary could tell the survivor before it first counts the third copy. But the volume would then stop whenever that replica dies before the third is back, which it survives today. That only moves the outage.
