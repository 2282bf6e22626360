# E10c. An fsync fails once after nodes at version 1 have stopped together

Found by a review of upgrades. **It is open, and no fix has been tried.**

## How it showed

All nodes of 0.2 were stopped together, upgraded and started. The first `fsync` of a file that another node had last changed gave `EIO`, although nothing had been lost. The next one succeeded.

## Cause

Nodes that stop together complete no handover, so the next primary takes over. It must assume that each session in the stream had write leases. A node whose new daemon does not use the volume lets its old session expire,
and the files that it last changed are then [suspect](e10c-fsync-passes-lost-leased-write.md). In version 2, a stopping node has the stream record that its session owes no write. Version 1 has no such record, and 0.2 writes none.

## Why it is left

The stream is the same whether that node stopped in good order or lost a write with its machine. Passing over such sessions at version 1 would make the `fsync` succeed in the second case too.
The node could speak for its old session, but only if its recovery table has survived, and version 1 has no way to show that the table is the one that tracked the session.

## Test

In the engine's `directed/fences.rs`, `known_bug_no_fsync_fails_after_nodes_at_version_1_have_stopped_together` is the expected failure. The same steps pass at version 2, in `no_fsync_fails_after_a_writers_node_has_stopped_with_the_primary`.
