# V2. After etcd was restored, nodes sent one path to different directories

Found by a review of the operator's tools.

## How it showed

After a snapshot of etcd, a volume was removed, and its parent directory was renamed and closed to other users. The snapshot was then restored as the runbook says. Three of five nodes took the
old name for the renamed directory. So fsynced files gave `ENOENT`, new files landed in the wrong place, and any user could enter. `status` said healthy.

## Cause

A node kept the first name and the first attributes that it heard for a fixed directory, for as long as any volume lay below it. So what the old entry had said outlived that entry.
Likewise, if the old entry was heard after a new volume at the same path, its removal left the path with no volume.

## Fix

A node counts how many entries give each name and each set of attributes, and a removal withdraws that entry's claims (`engine/src/namespace.rs`). A volume that was displaced from its path gets it back.

At first a node still believed the old entry until one of the volume's own nodes had written the removal back to the map. [The repair](#repair-every-node-remembers-a-removal) below ends that.

## Test

`the_names_and_modes_of_an_entry_that_a_restored_map…` and `a_volume_gets_its_path_back…` in the engine's `directed/junctions.rs`. The review's script, on five real nodes, now passes.

## Cost

None that we measured. A fixed directory takes a few more bytes on each node.

## Attack

A second review removed 24 volumes after the snapshot, one of them nested. The review then renamed, inverted and changed the owner or mode of their directories, and made 14 volumes, most of them at old paths. Six real nodes were
started in random order after the restore. In four runs, every node showed the same inodes, owners and modes as before the restore.

Two things broke when the removed volume's three nodes were down, and the operator went on with `confirm-map --without` and `give-up`.

1. The old name led to the renamed directory for as long as they were down. A volume that was created meanwhile copied that way into its own entry, so a synced file was still missing after they had returned (three runs of three).
2. The parent's primary adopted the old entry, and kept it after the removal had been written back. The directories stayed fixed, and `status` stayed unhealthy. That also happened without `give-up`, if the nodes started just after `confirm-map`.

The second is mended, since a primary now adopts an entry only if it covers a closed directory. So is the lasting part of the first: `volume create` compares each name on its way with a listing, and refuses if
they differ (the case V2b).

A second review attacked these repairs, and found that **`volume create` checks the names on its way, but not their owners and modes.** After a volume below `/mail` had been removed, `/mail` was given a new owner and the mode 700.
Then etcd was restored, and a volume was created in `/mail` while the removed volume's nodes were down. With every node up again, `/mail` still had its old owner and the mode 755, another user could read a file in it, and `status` was healthy.
That showed in two runs of two, and also before the repair. It did not show without the new volume, or with a current snapshot.

The check refused none of the valid ways that were tried, which included a renamed directory and one inside another volume. [The page on V1](loss-hides-inner-volumes.md#attack) has the attack on adoption,
and two bugs that need both a restored map and an accepted loss.

## Repair: every node remembers a removal

V2a, V2c and V1h had one cause. Only a volume's copies kept its removal on their disks, so while they were down, nothing contradicted the restored entry.

The directories above a removed volume stay pinned until every node has confirmed the order to remove it. Each node now writes that order to `removed.jsonl` before it confirms (`map/src/removals.rs`).
When it lists the map, it turns the volume's entry into a removal before its engines hear of it, and writes that back before it checks in. So `confirm-map` cannot confirm such an entry, whichever nodes are down.

A node that has joined or lost its disk since had no order, and version 1 has none. So a node also keeps the removals that it sees in the map. One of those may be forged, so it replaces only a restored entry of an
earlier epoch, and is dropped once the copies have corrected it. It erases nothing, as no removal in the map does.

We considered a tombstone in the parent's stream instead. Its primary could act on that only after its election, and by then other nodes would have resolved paths through the old entry.

If the write fails, the node confirms all the same and repeats it every 5 s, because a volume must be removable from full disks. The old entry can still be believed if no node that is up has the removal on its disk.
Those nodes must then all have lost or never written that file, while the operator has confirmed the map without the others.

**Test.** The cases V2a, V2c and V1h were expected failures. In V2d, the nodes that come up have been rebuilt since the removal. `removals.rs` has tests of the file and of the rule for forged removals.

**Cost.** `volume remove` waits for two more flushes on each node, which run side by side. A node keeps about 60 bytes and the path for each removed volume, on its disk and in memory, and has one more thread.

## A later attack

A third review made and removed volumes, forgot nodes and took backups on five nodes under load, through 11 restores of etcd, 4 emptied disks and 3 crashes of all nodes. The checker found nothing wrong after 18,221 confirmed writes, and the cases V1h, V2c and V2d passed.
A volume could be removed with all three disks full, and every node had the order on its disk once there was room. A rebuilt node never regains the order itself, which lets a removed volume revive.
