# SH1, LI3, LI12, Y14. A change outlived its caller

SH1 was found by the independent test of sharing at 1156deb3, and LI3 and LI12 by that of the clients. Y14 had been listed as a limit.

## How it showed

A process under the library was killed, or another thread called `exec`, while a short fault delayed its `unlink`, `rename`, truncation or append. The next program found the file unchanged, wrote to it and synced it. The old change then landed on top.

## Cause

The kernel waits for a FUSE request before it lets a process end, but knows nothing of a call in a process log. The route made up for that only when a later call named the same inode.
It missed a call on the file that an `unlink` removes, `fsync`, answers from a process's cache, `exec`, and other machines.

## Fix

The pseudo file that already made an exit wait for `fcntl` locks is now opened before any change. The node holds its close until the process's changes are answered. If the process is exiting, the node first cancels them.
A cancelled change is now answered by its primary's reply, and not at once, since that answer is what lets the exit end.

An `exec` only waits. We had meant to recognize it by the missing exec cookie, and cancel there too. That rests on the order of the kernel's steps in `exec`, which we could check only on 6.18, and a mistake would give `EIO` to a live thread.

A change can still outlive its process: if it times out, as on the bare mount, if the library is of an older release, or if another process shares the table of descriptors. The route then cancels it, and holds every call in the volume but those on locks until it is settled.
The match by inode, and the exemptions for `fsync` and appends, are gone.

## Cost

One more descriptor for each shard in which a process changes anything, four FUSE requests for its first change there, and a `statx` for each later one. A child inherits the guard, so its exit or `exec` makes a request too.
A frozen daemon delays all of these. Each batch of calls polls every process that has a change under way in the volume. None of this was measured.

## Test

`testing/system/tests/library/dead_callers.rs` shows LI12. `a_killed_processs_delayed_write_does_not_land_on_another_machines_repair` and `a_dead_processs_unlink_does_not_remove_a_file_that_has_since_been_synced` are among the engine's directed tests. The cases are SH1a to SH1d, and LI3.
