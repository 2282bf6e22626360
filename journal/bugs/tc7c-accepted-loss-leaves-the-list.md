# TC7c. An accepted loss dropped out of the list of losses

Found by reading the fix of [TC7](tc7-writer-outlives-an-accepted-loss.md).

## How it showed

Only in a test of the list. A node that is away through an accepted loss and 63 later losses, such as takeovers, was told of a loss of all files. That fails its next `fsync`, but not its writes, so a writer could go on past the gap.

## Cause

The list holds 64 losses, and merged the oldest into the next. That dropped the mark of an accepted one.

## Fix

The list keeps its last accepted loss, and merges the two after it.

## Cost

None.

## Test

`an_accepted_loss_fences_exactly_the_nodes_that_have_missed_it…` in the engine's `losses.rs`.
