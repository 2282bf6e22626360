# M10. Root's fsynced file lands under a stopped node's mount point

## How it showed

With a node stopped, root wrote and fsynced a message under its mount point. Both calls succeeded, on the local disk,
and the next mount hid the file.

## Cause

The bare directory had mode 0, which does not stop root.

## Fix

The supervisor sets the directory's immutable flag before it mounts, so the flag also holds after a power cut. If the
flag cannot be set, or the directory has contents, a node that stops leaves its disconnected mount there instead.

Nobody can remove an immutable directory. So a node with `faults = true`, as those of `emberfs dev` are, never sets the
flag. It leaves its disconnected mount, which `emberfs dev` clears away. Our first version set the flag there too as the
node stopped, and scripts that had killed a cluster could then not delete it.

Nothing protects a directory on which no node has ever been mounted. Nor does anything after a reboot, if the flag could
not be set.

## Test

`root_cannot_deliver_below_the_mount_point_of_a_stopped_node` and
`a_mount_point_that_a_power_cut_leaves_bare_accepts_nothing` fail at 3d6dfa5.
`the_directory_of_a_development_cluster_can_be_removed_however_it_ends` guards the clean-up, and
`a_real_node_unmounts_only_a_directory_that_it_has_sealed` the fallback. The case M10 passes.

## Cost

Removing a real node's mount point takes `chattr -i` first. A node that does not run as root, or has `faults = true`,
leaves a disconnected mount when it stops.

## Attack

The check of the promises found a gap of about 2 ms, while a new supervisor had removed a dead mount and not yet made
its own. Root then got `ENOENT` for fsynced files. The new mount now goes beneath the dead one, which is then removed.
That needs root and Linux 6.5, and otherwise the gap remains.
`no_file_is_missing_while_a_new_supervisor_replaces_a_dead_mount` fails at 3d6dfa5. A second engineer read the fix, and
found nothing else.

A third engineer read the repair that puts the new mount beneath the dead one, and found nothing.
