# CO6. A move while etcd was full stopped the volume

Found by the independent test of the core at 1156deb3.

## How it showed

etcd had raised its space alarm. `volume move` took a volume with three sound copies down.

## Cause

The primary released its lease after a read of the map, which a full etcd answers. Nobody could then claim the next epoch.

## Fix

A handover begins by swapping the volume's entry for itself, in place of that read. The primary releases its lease only once a swap in its epoch has succeeded.
That covers moves, reloads and sick disks alike. A check of the alarm would not, since a node looks for it only every ten seconds.

## Cost

A handover takes two writes of etcd where it took one. If etcd fills between the two, the result is [C11](c11-handover-loses-map.md).

## Test

Case CO6, and `a_handover_waits_while_the_map_answers_reads…` in the replication tests.
