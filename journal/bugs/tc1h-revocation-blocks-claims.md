# TC1h. A revocation blocked every claim of a node whose watch could not start

Found by reading the rule that a claim needs the latest revocations.

## How it showed

In a test of the map, a damaged entry ended the watch and kept another from starting. The node still read each new list of revocations, but after the first none of its claims succeeded.

## Cause

Only the watch told the map's client which list had been passed on.

## Fix

The read that stands in for the watch does so too. A change of [tenure](tc1d-map-names-the-server.md) still blocks such a node's claims, rightly, since it has not heard of that.

## Cost

None.

## Test

`a_revocation_blocks_no_claim_while_a_damaged_entry…` in the map's `batches.rs`.
