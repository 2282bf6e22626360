# An unused session kept removed files, so writes at a quota failed

Found while attacking [the repair of the waits at a quota](quota-waits-add-up.md#attack-on-the-repair).

## How it showed

A process removed and rewrote a file in a volume at its quota. With no fault, its writes got `EDQUOT` for about 4 s, beginning 30 s after another node had last used the volume.

## Cause

A removed file is reclaimed only once every session has said that it does not have the file open. A node closes a session that it has not used for 30 s, and answers no more questions in it.
The primary went on waiting for that answer until the session expired, 3 s later, and a write waits for only a second. The primary could not simply pass over closed sessions, because a node also closes one after a timeout, with its files still open.

## Fix

A node that closes a session for lack of use first says so (`InSession::Unused`). It does that only when it has no file open and no call under way, and it drops its file leases in the same step.
The primary then asks that session nothing more, and does not start its round again when the session expires.

The node can open a file again only in a new session. The primary waits for that one from its first renewal, before which the node sends no call. That is how a node without a session has always been treated.

## Test

In the engine's `directed/orphans.rs`, `the_session_of_a_node_that_has_stopped_using_a_volume_does_not_hold_up_reclaiming` gets `EDQUOT` without the fix.
`a_removed_file_stays_while_it_is_open_although_sessions_are_closed` has the node return before its old session has expired.
On real nodes, 10 of 34 such writes failed before the fix, and none of 32 after it.

## Cost

There is one more message, so the fix needs version 2. It is sent once. If it is lost, reclaiming pauses as before, as it does for any node that falls silent.
Before `finalize` the bug remains, and `known_bug_an_unused_session_does_not_hold_up_reclaiming_at_version_1` shows it.

## Attack

An independent review had a node return to 24 volumes, at moments from 29.7 to 33.4 s after its last use of each. It opened a file, which another node removed at once. In four of the volumes it had also kept a file open all along.
Every file could still be read 8 s later. Writes at a quota got `EDQUOT` in 15 of 109 rounds before the fix, and in none of 101 with it. Nothing was found.
