# Machines that race to move a directory get `ESTALE`

Found by a review of the mount and the library. **One cause is fixed for `rename`. The rest is open.**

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

## An attempt with substitutes

We built two changes, which both use the [substitutes](f8-moved-directory-estale.md) for a moved directory.

- If an exchange's target seems to be its source, the lookup gives the same file under a new node id. The kernel then sends the exchange, and the primary decides.
- A thread in `mkdir` gets a substitute at once, where the kernel would have to move a dentry.

Six processes on three bare mounts made, moved and exchanged `job` and `taken/job` for 15 s. This is how many calls gave `ESTALE`:

| | exchange | `mkdir` | plain `rename` |
| --- | --- | --- | --- |
| without the changes | 36 of 3,264 | 77 of 6,544 | 186 of 6,502 |
| with them | 0 of 5,379 | 0 of 10,431 | 458 of 10,656 |

The expected failure passed too, and so did the mount's other tests. **So those two can be fixed.** But the run showed that a plain `rename` still gives `ESTALE`, with or without the changes. We have not traced that, and it has no test of its own.

We left both changes out of this release, since they came too late for an independent attack. The first gives a regular file a second inode, of which the page cache's code knows nothing.
The second waits for the caller to fall asleep while the session is held, and each change in a substitute costs its watchers a rescan. Neither was run with watches or locks.
