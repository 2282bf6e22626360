# A removed volume came back with its forgotten nodes

Found by a tester of the operator's tools.

## How it showed

A volume's three nodes died. As the commands advised, the operator forgot them, removed the volume with `--destroy-files`, and made a new one at its path. The servers were repaired, and taken back with their disks.
Their copies elected a primary, and put the old volume back in the map. Some nodes then read the old volume and others the new one, both confirmed writes, and `status` was healthy.

## Cause

The order to remove a volume does not go to forgotten nodes. A copy that has had no order takes a removal in the map for a forgery, and corrects it.

## Fix

The other nodes now [keep the order](bug-restored-map-keeps-old-names.md#repair-every-node-remembers-a-removal) on their disks. A node whose copy is removed only in the map asks its group for that order five times a second.
A starting copy waits out a lease term before it can elect a primary, so the answer normally comes first. If it does not, any node that has the order and sees the volume in the map again ignores the entry, and repeats the order to its copies.

An order names a volume by its number, so [no number may be given twice](bug-volume-number-given-twice.md).

The volume still revives while the returning nodes reach etcd and none of the nodes that have the order. It is removed again, with what was written to it meanwhile, once one of those is back.

## Test

The cases V2e and V2f.

## Cost

During a forged removal, the volume's copies send a few more small messages.
