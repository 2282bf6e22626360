# UL1. inotify missed writes to a file that was upgraded by its reserved name

Found by the independent test of [TL2](tl2-nofollow-loses-locks.md)'s fix, which had caused it for `O_NOFOLLOW`.

## How it showed

A child wrote through a descriptor that its parent had opened with that flag. A watch on the directory heard nothing on that machine. A watch on the mount's top heard of the reserved name.

## Cause

The primary leaves a write's event to the writer's kernel, which goes by the dentry. A file that is opened by its reserved name has its dentry in the top directory.

## Fix

Such a file is opened by its path again. The node now keeps expecting that `open` through the lookups of a thread that has an upgrade's signal mask.
The library still confirms each upgrade, so TL2 cannot return if the node misses one. It walks only from cluster version 4 on, since a node of 0.4 would miss them all.

## Cost

The node reads the thread's status at each of those lookups. The process leaks a descriptor if another file takes the name just then, as in [LB2](lb2-upgrade-drops-nofollow.md).

## UL1b: the other upgrades

The reserved name is still used if the path has over 511 bytes or no longer leads to the file, and for `O_NOFOLLOW` until `finalize`. Those writes were missed too.

No lease now answers the request by which a kernel takes a file over. So the primary sees each upgrade, sets `may_have_old_name` in that node's callback, and sends the node the events of its own writes.
That needs no new message, and so works before `finalize`, as soon as the primary and the node have this release. A new primary assumes the same of every callback.

The node cannot tell which way the library took, so a write to a file that was upgraded by its path has two events. The upgrade of a leased file costs a round trip, and waits for a takeover.

## UL1c: a watch on the mount's top

The kernel still raised its own event under the reserved name, for a watch on the dentry's parent, which was the top. The library now opens that name in a second pseudo directory, which nobody can read, and so nobody but root can watch.

The first pseudo directory would not do. The name must be absent there, for the fallback that creates it, and a create locks the directory while its lookups may wait for a primary.
The lookups that only ask whether a file is still lazy stay in the top, since they raise no event. So only an upgrade by the reserved name pays one more request.
The library of 0.5 goes on using the top, as does the new one beside a daemon of 0.5.

## Test

Cases UL1 and UL1b failed before their fixes. UL1b also has `a_kernel_is_told_of_its_own_write_to_a_file_that_it_has_taken_over…`. Case UL1c was an expected failure until its fix.
