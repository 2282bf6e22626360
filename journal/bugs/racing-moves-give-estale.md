# Machines that race to move a directory get `ESTALE`

Found by a review of the mount and the library. **This is open, and no fix was tried.**

## How it showed

With no fault, processes on three bare mounts renamed `job` to `taken/job` and back. Within 15 s most had `ESTALE`, where a loser should get `ENOENT`. In a mixed load, `mkdir` of those names gave it too.
It did not happen on one node, or under the library.

## Cause

The review's runs were not traced. One cause is known: the daemon gives `ESTALE` to make the kernel repeat a rename [whose lookups have misled it](lookup-before-rename-or-rmdir.md), and the kernel repeats a call only once.
That does not explain `mkdir`. There the kernel has probably failed twice to [move its dentry](f8-moved-directory-estale.md).

## Test

`known_bug_a_rename_that_loses_a_race_twice…` in `fuse/tests/mount/moves.rs` shows the first cause, within one directory.
