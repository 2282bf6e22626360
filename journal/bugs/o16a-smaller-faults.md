# O16a. Six smaller faults of the commands

Found by the review of 3d6dfa5, in its part on operation.

## How it showed

- A restore followed a user's symbolic link if one of root's led to it.
- `restore --overwrite` failed on a file in the top directory of a mount.
- `volume create --resume` left a directory of 5000:700 as 0:755.
- `fsck --all` passed without checking anything, on a node that had no map.
- `doctor` let a reload go ahead with a damaged `identity.toml`.
- A node's entry with the greatest version could not be changed, and `drain --undo` said that it had been.

## Cause

In the same order: the kernel resolved the whole of a trusted link; the temporary name had a prefix that the top
directory reserves; a resumed creation skipped its last step; an empty list of volumes counted as a success; only one
kind of error in the identity was reported; and the version wrapped to 0, so the map ignored the write.

## Fix

The first is fixed with [O3](o3-restore-deletes-any-directory.md), and the third by the step that now starts a
volume ([design rule R21](../../docs/design.md)). The temporary name begins with `.restoring-`. `fsck` fails on a node
without a map. `doctor` fails for any identity that the daemon would refuse. A version stays at its greatest value,
where the map accepts the write.

## Test

These fail at 3d6dfa5: `a_restore_can_overwrite_a_file_in_the_top_directory_of_a_mount`,
`fsck_does_not_pass_on_a_node_that_has_no_map`, `the_doctor_refuses_a_reload_with_a_damaged_identity` and
`a_nodes_entry_can_be_changed_whatever_its_version`. The case O16a has all six, and passes.

## Cost

None.

## Attack

A second review read the fix, and ran nothing. Nothing was found in the changes to `fsck`, the temporary name and the version. The other three were not read.
