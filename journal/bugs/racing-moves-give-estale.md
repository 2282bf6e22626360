# Machines that race to move a directory get `ESTALE`

Found by a review of the mount and the library. **It is fixed for `rename`, and open for `mkdir` and exchanges.**

## How it showed

With no fault, processes on three bare mounts renamed `job` to `taken/job` and back. Within 15 s most had `ESTALE`, where a loser should get `ENOENT`. In a mixed load, `mkdir` of those names gave it too.
It did not happen on one node, or under the library.

## Cause

The review's runs were not traced. One cause is known: the daemon gives `ESTALE` to make the kernel repeat a rename [whose lookups have misled it](lookup-before-rename-or-rmdir.md), and the kernel repeats a call only once.
That does not explain `mkdir`. There the kernel has probably failed twice to [move its dentry](f8-moved-directory-estale.md).

## Test

`known_bug_a_rename_that_loses_a_race_twice…` in `fuse/tests/mount/moves.rs` shows the first cause, within one directory.

## A plain rename is left to the primary (F8-race)

The lookup of the target now finds nothing, where it gave `ESTALE`, if its thread is asleep in a rename without `RENAME_EXCHANGE`. The kernel then sends the rename, as it does when another machine makes the target just after that lookup, and the primary's answer is right.
That test is now `a_rename_that_loses_a_race_twice_gets_enoent`. The cost is one look into `/proc` in such a race. A caller that is still running when its answer comes gets `ESTALE` as before, and the kernel repeats its call.

An exchange has no such answer: with the true target the kernel reports success without a request, and with none it gives `ENOENT`, even if both names exist. Nor has `mkdir`, whose `ESTALE` is the kernel's own.
`known_bug_an_exchange_that_loses_a_race_twice…` shows what remains.
