# E5. The sticky bit does not hold between machines

Found by the review of 3d6dfa5, in its part on the engine.

## How it showed

In a directory of mode 1777, a user renamed its own file onto a name in a loop, and destroyed a third of the fsynced
files that another user made under that name on another machine. A first fix was defeated by any capability, and by a
user namespace with subordinate ids.

## Cause

The kernel judged the file that had the name at its lookup. The request then went by name, and the primary checked
nothing, because the kernel had.

## Fix

For a caller other than root, the mount sends the groups with every `unlink`, `rmdir` and `rename`, and the primary
checks the call against the files that it really changes. A caller's capabilities go with it, together with the ids that
exist in its user namespace, and `fs/src/access.rs` applies Linux's rules for them. So no capability exempts a caller
from more than it should. The same goes for setting a `user.` attribute, which a sticky directory reserves for its
owner. If the caller's thread cannot be inspected, the kernel's word is taken for the mode bits, and the primary still
checks ownership.

Root at first stayed exempt if its thread was outside the daemon's pid namespace, because its request then names no thread. The primary now checks such a root's removals, renames and `user.` attributes as
if it could not override ownership. To do the same for `chown` and `chmod` would keep a host's root from administering a node in a container. So the mount notes whether the kernel may take a directory for root's
(`fuse/src/directories.rs`). If so, the call carries that as its [premise](lookup-before-rename-or-rmdir.md), and fails with `ESTALE` if the directory has another owner. If not, the kernel has demanded a capability itself.

## Test

`the_sticky_bit_protects_the_file_that_has_the_name_when_the_call_arrives` runs the race with four kinds of caller, and
fails at 3d6dfa5. `a_capability_reaches_only_its_own_calls_and_the_ids_of_the_callers_namespace` has the rules, and
`a_capability_still_reaches_the_files_that_it_should` guards against refusing too much. The cases E5 and E5v pass, and
so does pjdfstest. For root outside the pid namespace: `the_primary_checks_a_removal_by_root_outside_the_pid_namespace`, `a_directory_seems_roots_until…` and
`a_change_that_was_allowed_for_roots_sake_fails…`.

## Cost

Each such call through the mount reads `/proc/TID/status`, unless it is root's. We have not measured that. Capabilities
are an addition of version 2. Until the cluster is finalized, a caller with a file capability over other users is still
judged by its kernel alone, and one whose namespace has a single user is treated as having none. A caller outside the
daemon's pid namespace has no capability over ownership, and cannot give a file to a supplementary group. Root there gets `EPERM` for another user's file in a sticky directory
that root does not own. Its first `fchmod`, `fchown` or `futimens` of a directory can give `ESTALE` if that was root's until a `chown` elsewhere, or was cached before the daemon restarted.

## Attack

A second review broke the first version with root that has no capabilities, as in a container that drops them all.
User 0 was still exempt, and destroyed 56 of 136 files. Root is now exempt only if it has every file capability over
every id. The attack then destroyed none of 139, and
`root_without_capabilities_cannot_change_a_directory_that_it_has_ceased_to_own` keeps it so. Each such call of root's
now reads `/proc/TID/uid_map`. A plain user under the library destroyed nothing. With 65,536 groups a call took 30 to 40
ms on a busy machine.

A review ran a cluster in a pid namespace of its own. Root outside it made 120 attempts to change the mode, owner, times or `user.` attributes of open files and directories that another machine had just given away.
Without capabilities it never succeeded. With them it did, on a directory after one `ESTALE`. Before open directories had callbacks ([M4](m4-stale-owner.md)), that error came at every try. The race for a name in a sticky directory was not repeated.
