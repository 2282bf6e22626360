# A former member kept its copy for ever after an accepted loss

Found in fresh seeds of the random tests of replication.

## How it showed

We ran fresh seeds of the random storms. Seed 20470 of `random_faults_lose_nothing_when_daemons_restart_with_their_proofs` failed with "node 1 keeps a copy of volume 1". Nothing was lost, but the space was never freed,
and nothing said why.

## Cause

Since [C11](c11-after-accept-loss.md), a primary told every former member that had been away since before an accepted loss to keep its copy, because its journal might hold the lost writes. The request did not say where
that journal ends. In this seed it ended at record 299, and the volume had kept 366.

## Fix

In version 2, the request says how far the log has ever reached, even beyond a gap. The copy is kept only if that is beyond the log that the volume kept, and its node then logs a warning.

## Test

`a_former_member_that_has_nothing_of_an_accepted_loss_frees_its_copy`, in the replication tests. The seed now passes.

## Cost

None beyond the message that [U5](u5b-fork-erased-silently.md) adds.

## Attack

A review only read this fix, and found no case in which it erases a confirmed write that the volume lacks.
