# C10. A replica said "healthy" while its volume had no primary

Found by the review of 3d6dfa5, in its part on replication.

## How it showed

The primary had restarted beside a dead node, so the volume was down. `emberfs status` on the replica said healthy.

## Cause

The replica asked only whether its former primary's node answered heartbeats.

## Fix

A replica that has begun a pre-vote, because its promise is not being renewed, reports what the volume waits for.

## Test

`a_replica_says_that_it_waits_when_its_primary_has_restarted_and_leads_no_more` is the review's own case, and failed before the fix.

## Cost

None.

## Attack

A second review restarted the primary beside a dead replica and beside a paused one, and then both survivors. Every node with a copy said that the volume was unavailable. A node with no copy says so only after one of its calls has failed.
