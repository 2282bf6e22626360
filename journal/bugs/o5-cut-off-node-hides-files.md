# O5. A node that is cut off from etcd confirms writes that a volume hides, and reads stale names

Found by the review of 3d6dfa5, in its part on operation.

## How it showed

The node removed or moved the directories of volumes that it had not heard of, and what it fsynced there was later hidden. In reverse,
it kept answering for a directory above a volume that had been removed. After that directory was renamed, it gave `ENOENT` for a fsynced file.

## Cause

Only each node's own view of the map said which directories are fixed.

## Fix

The first half is [E2](e2-old-map-hides-mail.md). For the second, the order to remove a volume ([O4](o4-map-erases-volume.md)) goes to every
node, so a node needs no etcd to hear it. The directories above stay pinned until every node that is not forgotten has confirmed.
If one has not, `volume remove` still succeeds, reopens the covered directory and names the node. The parent's primary then repeats the order
each second, and releases the pins by itself.

## Test

`a_node_whose_map_is_frozen_neither_moves_the_way_to_a_volume_nor_keeps_that_of_a_removed_one`, in `fleet`. The review's case O5 passes.

## Cost

While any node is away, the directories above a removed volume cannot be renamed or given another owner or mode.

## Attack

A second review ran 134 creations and removals on four nodes, killing the commands and the daemons at random, and upgraded a cluster of 0.2. No fsynced file was
missing, and nothing stayed pinned.
