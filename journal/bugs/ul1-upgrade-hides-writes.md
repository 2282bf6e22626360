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

## What remains

UL1b: the reserved name is still used if the path has over 511 bytes or no longer leads to the file, as in release 0.4. Until `finalize` it is also used for `O_NOFOLLOW`, which is new.
No fix was built. The library should tell the node which way it took, and a new message should then set `may_have_old_name` in the primary's callback. The upgrade's own request will not do, since a lease can answer it.

## Test

Case UL1 failed before the fix. Case UL1b is an expected failure.
