# E2. A node that has not heard of a volume hides fsynced mail

Found by the review of 3d6dfa5, in its part on the engine.

## How it showed

On a node whose map was behind, `rmdir` and `mkdir` replaced a new volume's directory. So did renaming a directory above it, and making the
path again. Mail that was fsynced there existed on no node once the map arrived.

## Cause

Only the caller's node refused such changes, from its own view of the map. The parent volume's primary knew nothing of them.

## Fix

The primary refuses to remove or rename a closed directory. At version 2, `volume create` closes the directory with `AdminOp::Cover`,
whose record in the parent's stream also *pins* every directory above it. The primary gives `EBUSY` for a change to a pinned directory's name,
owner, mode or times. The command reads the path's attributes again once they are pinned. After `emberfs finalize`, each primary writes
the records of the volumes that were made inside its volume at version 1.

## Test

`junctions` in the engine's directed tests, and `a_node_whose_map_is_frozen_neither_moves_the_way_to_a_volume_nor_keeps_that_of_a_removed_one`
in `fleet`. The review's case E2 passes.

## Cost

A volume has one metadata entry for each volume inside it, which a new primary reads before it serves. We have not measured that with
tens of thousands of volumes. `volume create` makes one more commit. Until a cluster is finalized, only the volume's own directory is protected.

## Attack

A second review ran 134 creations and removals on four nodes, killing the commands and the daemons at random, and upgraded a cluster of 0.2. No fsynced file was
missing, and nothing stayed pinned.
