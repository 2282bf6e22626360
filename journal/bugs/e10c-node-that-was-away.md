# E10c. An fsync on a node that had been away succeeded over a lost write

Found while fixing [E10c](e10c-fsync-passes-lost-leased-write.md).

## How it showed

A process had a file open, and its node was cut off until its session had expired. A write to that file then returned on the primary's node, and was lost with that node. After the cut, the process's `fsync` succeeded.

## Cause

A change waits for its commit if another node has the file open, but a primary knows only the open files of nodes that have a session. No surviving node had heard of the write.

## Fix

Nobody can tell whether such a write was made. But the returning node can tell that one may have been, and it has had an outage of its own, so an error there breaks no promise.

The stream now records the last takeovers, each with the primary that failed. A node that opens a session, and had none, is told of the last takeover from another node. Its recovery table has the last epoch in which it had a session.
If the takeover is later than that, each process gets `EIO` from its next `fsync` of each file that was open (`note_takeover` in `engine/src/writers/owed_errors.rs`). A handover does not count, and nor does a takeover from the node itself, which knows what it has lost.

We considered keeping an absent node's open files at the primary, so that changes to them go on waiting for their commit. That gives no errors. But a new primary does not know the open files of a node that it has never heard from,
so every change would have to wait for as long as any such node is away.

The same approach does not mend a descriptor that is opened after the loss. That can be on any node, at any later time, so the first `fsync` of every file would have to fail after every takeover.

## Test

In the engine's `directed/fences.rs`: `an_fsync_on_a_node_that_was_away_misses_no_write…`, which was an expected failure, and `a_node_that_was_away_fails_one_fsync…`.

## Cost

Most of these errors are for files that lost nothing. They take two faults: a node is unreachable for over 3 s, and a primary on another node fails before it is back. A takeover appends one more record, and each volume in use takes one slot of the recovery table.
While that table is over half full, a restart of the daemon can forget these errors. The fix needs version 2.

## Attack

A review cut a node off, lost a returned write with the primary, and let the node return. In nine runs all its processes got `EIO`, also with crashes or reloads of its daemon in five of them. An absence during a handover, an absence after a takeover, and a reload of all nodes at once gave no error. **One gap was found**: after an upgrade from 0.2, a session from before `finalize` has no entry in the recovery table until its volume's next epoch, so a restart during the absence let the `fsync` succeed, in three runs of three.

## Repairs

A route now stores its epoch in the recovery table at any renewal that finds the entry missing. That covers a session from before `emberfs finalize`, and one that began while the table was half full.
The test is `a_node_whose_session_is_from_version_1_remembers_through_a_crash_that_it_was_away`. It costs one lookup in each renewal.

Found by reading: a replica without a session could win an election and fail before any of its records was committed. The stream then had only the next takeover, which was from that node, so the node was told of neither.
A failed primary is now spared the news only if the stream has its session. The test is `a_node_that_was_away_is_told_of_a_takeover_that_it_won_itself…`. The cost is one needless error for each open file, if a primary fails before its own session has been committed.

## Attack on the repair

After the repairs, the case of a session from before `finalize` passed, and a node that missed a takeover and crashed still told all four of its processes. A takeover that it had seen, an absence during a handover and a reload of all nodes gave no needless error, in one run each. The election that a node wins and does not complete was only read.
