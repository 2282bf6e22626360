# V2. After etcd was restored, nodes sent one path to different directories

Found by a tester of the operator's tools.

## How it showed

After a snapshot of etcd, a volume was removed, and its parent directory was renamed and closed to other users. The snapshot was then restored as the runbook says. Three of five nodes took the
old name for the renamed directory. So fsynced files gave `ENOENT`, new files landed in the wrong place, and any user could enter. `status` said healthy.

## Cause

A node kept the first name and the first attributes that it heard for a fixed directory, for as long as any volume lay below it. So what the old entry had said outlived that entry.
Likewise, if the old entry was heard after a new volume at the same path, its removal left the path with no volume.

## Fix

A node counts how many entries give each name and each set of attributes, and a removal withdraws that entry's claims (`engine/src/namespace.rs`). A volume that was displaced from its path gets it back.

A node still believes the old entry until the removal has been written back to the map, which any node that knew of it does as it starts. The runbook has the operator start the nodes before `confirm-map`.
If they stay down, the old name stays wrong meanwhile. That is open, and the case V2a shows it. The parent's primary can tell that such an entry is false, but nothing passes that on to the other nodes yet.

## Test

`the_names_and_modes_of_an_entry_that_a_restored_map…` and `a_volume_gets_its_path_back…` in the engine's `directed/junctions.rs`. The tester's script, on five real nodes, now passes.

## Cost

None that we measured. A fixed directory takes a few more bytes on each node.

## Attack

A second tester removed 24 volumes after the snapshot, one of them nested. The tester then renamed, inverted and changed the owner or mode of their directories, and made 14 volumes, most of them at old paths. Six real nodes were
started in random order after the restore. In four runs, every node showed the same inodes, owners and modes as before the restore.

Two things broke when the removed volume's three nodes were down, and the operator went on with `confirm-map --without` and `give-up`.

1. The old name led to the renamed directory for as long as they were down. A volume that was created meanwhile copied that way into its own entry, so a synced file was still missing after they had returned (three runs of three).
2. The parent's primary adopted the old entry, and kept it after the removal had been written back. The directories stayed fixed, and `status` stayed unhealthy. That also happened without `give-up`, if the nodes started just after `confirm-map`.

The second is mended, since a primary now adopts an entry only if it covers a closed directory. So is the lasting part of the first: `volume create` compares each name on its way with a listing, and refuses if
they differ (the case V2b).

A second tester attacked these repairs, and found that **`volume create` checks the names on its way, but not their owners and modes. That is open.** After a volume below `/mail` had been removed, `/mail` was given a new owner and the mode 700.
Then etcd was restored, and a volume was created in `/mail` while the removed volume's nodes were down. With every node up again, `/mail` still had its old owner and the mode 755, another user could read a file in it, and `status` was healthy.
That showed in two runs of two, and also before the repair. It did not show without the new volume, or with a current snapshot.

The check refused none of the valid ways that were tried, which included a renamed directory and one inside another volume. [The page on V1](bug-loss-hides-inner-volumes.md#attack) has the attack on adoption,
and two bugs that need both a restored map and an accepted loss.
