# C15. A handover restarted the wait for an unreachable node

Found while [making the simulator explain every error](../mending-the-checkers.md).

## How it showed

In seed 600901514 with `--virtualized --caching`, a node that had a file open through its mount was cut off. Changes to that file waited for its callbacks to expire. The volume was handed over meanwhile, and those calls got `EIO`.

## Cause

The successor knew only that the node had callbacks, so it waited for a whole lease term from its own start.

## Fix

As a handover begins, the primary records how much is left of the term of each session that has been silent for over 400 ms (`record_term` in `engine/src/primary/sessions.rs`). It grants that session nothing beyond that time until the handover has ended.
The successor waits only that long for the node's callbacks. The record names its epoch, so no other primary uses it, and it is written again if a handover comes to nothing and another begins.

The session itself still gets a whole new term, so the node keeps its locks for as long as before.

## Test

`a_handover_does_not_restart_the_wait_for_a_node_that_is_unreachable` in the engine's `directed/callbacks.rs`, which was an expected failure. The test after it checks that the wait does not end too soon.

## Cost

A handover adds one small record for each silent session. It needs version 2.

## Attack

A review cut off or froze a node that had a file open, wrote to the file elsewhere, and handed the volume over 1 to 2.5 s later. All four writes succeeded in 2.9 s, where the build before the fix failed three of the four after 4.4 s. The absent node's `sendfile` then gave the new bytes or `EIO`, never the old ones. A handover that comes to nothing was only read.
