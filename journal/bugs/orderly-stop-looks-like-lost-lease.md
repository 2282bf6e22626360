# A takeover just after an orderly stop failed fsyncs although nothing was lost

Found by a review of the fix for [E10c](e10c-fsync-passes-lost-leased-write.md).

## How it showed

A writer's node was stopped in good order, and the volume's primary was frozen just afterwards. The first `fsync`s of the writer's file on another node gave `EIO`, although the write was there.

## Cause

A stopping daemon returns its leases, but leaves its sessions to expire, since the next daemon may go on with them. Leases are not in the stream. So a new primary that inherited such a session, and never heard from it,
had to assume that it had held a write lease on every file that it was the last to change.

## Fix

A stopping daemon that has no change under way tells each primary so (`InSession::Stopping`). If the primary finds that the session has no write lease, it records that in the stream, as it already did for a session that is closed.
It grants such a session no write lease. If the next daemon goes on with the session, its first change removes that record, and no lease leaves before the removal is committed.

The message is only a hint, so it does no harm if it is late or repeated. If it is lost, or the primary fails before the record is committed, the needless error can still occur, as it can after a crash of the writer's node.

## Test

`a_takeover_fails_no_fsync_for_a_writer_whose_node_has_just_stopped_in_good_order` in the engine's `directed/fences.rs` fails without the fix.
`a_session_that_goes_on_after_a_stop_has_its_lost_leased_write_reported` guards the other direction.

## Cost

Version 2 has one more message. A stop adds one small record to each volume that the node uses, and a session that is handed on adds a second, for whose commit the volume's replies wait.

## Attack

A review stopped a writer's node in good order and then froze the primary. None of eight `fsync`s on another node failed, and the write was there. A session that went on through a reload, and then lost a leased write together with the primary, still gave all four processes their `EIO`. Each case ran once, and nothing was found.
