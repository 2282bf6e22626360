# M10. Root's fsynced file lands under a stopped node's mount point

Found by the review of 3d6dfa5, in its part on the mount.

## How it showed

With a node stopped, root wrote and fsynced a message under its mount point. Both calls succeeded, on the local disk,
and the next mount hid the file.

## Cause

The bare directory had mode 0, which does not stop root.

## Fix

The supervisor sets the directory's immutable flag before it mounts, so the flag also holds after a power cut. If the
flag cannot be set, a node that stops leaves its disconnected mount there instead.

Nobody can remove an immutable directory. So a node with `faults = true`, as those of `emberfs dev` are, never sets the
flag. It leaves its disconnected mount, which `emberfs dev` clears away. Our first version set the flag there too as the
node stopped, and scripts that had killed a cluster could then not delete it.

Before a node's first start the directory is an ordinary one, and so it is after a reboot if the flag could not be set. Nothing of ours
runs then, so root can write there. But a node refuses to start if its mount would hide anything, and names the directory.

## Test

`root_cannot_deliver_below_the_mount_point_of_a_stopped_node` and
`a_mount_point_that_a_power_cut_leaves_bare_accepts_nothing` fail at 3d6dfa5.
`the_directory_of_a_development_cluster_can_be_removed_however_it_ends` guards the clean-up, and
`a_real_node_unmounts_only_a_directory_that_it_has_sealed` the fallback. `a_node_does_not_hide_mail_that_was_delivered_before_its_first_start`
fails without the refusal. The case M10 passes.

## Cost

Removing a real node's mount point takes `chattr -i` first. A node with anything below its mount, even a marker file, does not start. A node that does not run as root, or has `faults = true`,
leaves a disconnected mount when it stops.

## Attack

The check of the promises found a gap of about 2 ms, while a new supervisor had removed a dead mount and not yet made
its own. Root then got `ENOENT` for fsynced files. The new mount now goes beneath the dead one, which is then removed.
That needs root and Linux 6.5, and otherwise the gap remains.
`no_file_is_missing_while_a_new_supervisor_replaces_a_dead_mount` fails at 3d6dfa5. A second review read the fix, and
found nothing else.

A third review read the repair that puts the new mount beneath the dead one, and found nothing.

A fourth read the refusal. A node that refuses leaves the directory uncovered, so root can go on delivering there until the operator acts. No mount then hides those files.
