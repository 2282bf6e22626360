# A removed volume came back with its forgotten nodes

Found by a review of the operator's tools.

## How it showed

A volume's three nodes died. As the commands advised, the operator forgot them, removed the volume with `--destroy-files`, and made a new one at its path. The servers were repaired, and taken back with their disks.
Their copies elected a primary, and put the old volume back in the map. Some nodes then read the old volume and others the new one, both confirmed writes, and `status` was healthy.

## Cause

The order to remove a volume does not go to forgotten nodes. A copy that has had no order takes a removal in the map for a forgery, and corrects it.

## Fix

The other nodes now [keep the order](restored-map-keeps-old-names.md#repair-every-node-remembers-a-removal) on their disks. A node whose copy is removed only in the map asks its group for that order five times a second.
A starting copy waits out a lease term before it can elect a primary, so the answer normally comes first. If it does not, any node that has the order and sees the volume in the map again ignores the entry, and repeats the order to its copies.

A number [can be given twice](volume-number-given-twice.md), so a repeated order also names the volume's nonce.

That left a gap. The volume still revived while the returning nodes reached etcd and none of the nodes that had the order, and it was erased with its new writes once one of those was back.
So a node now lets its copies undo a removal in the map only after every node of its group that is not forgotten has answered that it has had no order (`ask_map`). An election needs that write, so the volume has no primary until then.

## Test

The cases V2e, V2f and V2i.

## Cost

During a forged removal, the volume's copies send a few more small messages. The volume then stays unavailable for as long as a node of the group is down and not forgotten. Version 2 has one more message.

## Attack

A review revived the volume for good when no node had the order: after a removal at version 1, which has no orders, and after each node with the order had had a new disk.

## Repair: ask the parent too

A removal is first committed in the parent volume, which has three copies. So a node now also asks the parent, and undoes a removal only if the volume's mount point is still in use there. The group is still asked, since the parent may have had a loss.
The case V2m fails without that.

A forged removal now lasts for as long as the parent is unavailable. Without an order nothing erases the old copies, so they stay unused on their nodes, and `status` reports them until those nodes' disks are emptied.

## Attack on the repair

A third review reran the second one's script after a removal at version 1 and with rebuilt nodes, and the volume stayed removed. In three runs, forged removals of 5 or 80 volumes, three of them nested, were all undone,
with the nodes running, across a restart, and after two restores of a snapshot that had the forgeries; in two of those runs 0.2 had made the volumes, and the third needed `confirm-map` for its unsealed entries.
A volume also came back when every disk went back to before its removal, and a forged removal beside a dead node lasted until that node was forgotten, as the cost says, and ended within a second of that.
