# E10c. An fsync on another machine succeeded although a leased write was lost

## How it showed

Node 2 held a write lease and was cut off, and a write there returned. An `fsync` on node 1 waited for the lease to
expire, and then succeeded. The write was gone.

## Cause

The primary treated a write lease that ended with its session like one that had been returned.

## Fix

When a session expires, the primary notes the files whose write leases it held (`engine/src/primary/lost_leases.rs`). It
does the same when a node says, as it opens a new session, that it lost leased writes with the old one. Every `fsync`
from another node that waited for such a lease fails. If none waited, the next one fails, unless the file has been
changed since.

**Not fixed:** when the primary itself is lost, no survivor knows which files lost writes, so an `fsync` on another
machine succeeds. The same holds if the volume changes its primary between the loss of a lease and the `fsync`. Closing
that needs every write to wait for its commit, or every `fsync` after a takeover to fail. The writer, and an `fsync` on
the writer's machine, always get the error.

## Test

`an_fsync_on_another_node_fails_if_a_leased_write_is_lost_with_its_holder` and
`an_fsync_on_another_node_fails_if_the_holder_gives_up_its_session_and_a_leased_write` in the engine's
`directed/fences.rs`. The review's case now passes.
`known_bug_an_fsync_on_another_node_misses_a_write_that_is_lost_with_the_primary` shows what is left.

## Cost

An `fsync` on a healthy node can fail once because another node died holding the file's write lease, even if that node
had lost nothing. `Request::OpenAfterLoss` is a new message of version 2.

## Attack

A second engineer killed all three of the holder's processes, after the writer had exited, and had the node back within
the lease term. The recovery table had been discarded, so the waiting `fsync` succeeded. The table is now kept while it
has a leased write (`a_new_mount_reports_the_leased_writes_that_were_lost_with_the_old_one`). A machine that reboots
within 3 s would still say nothing.
