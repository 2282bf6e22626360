# J8. A handover just after a heartbeat fenced a guest's opener

[The check of renewed entries](../checks/renewed-entries-and-hard-links.md) suspected this by reading.

## How it showed

In the engine's rig, with a primary whose clock runs slowly, a provisional open was followed within 500 µs by a periodic heartbeat, its answer and a handover. The opener's first write gave `EIO`. We have not seen it on a real node.

## Cause

A handover appends an empty record unless the last open's ticket is confirmed. The heartbeat had confirmed it, but the engine hears of that only once the ticket is wanted. So the open had neither a confirmation nor a record.

## Fix

The handover appends the record unless the engine has heard of the confirmation. That costs nothing at other times.

## Test

`a_provisional_open_outlasts_a_handover_that_follows_a_heartbeat_at_once` in the engine tries each phase of the heartbeats. Before the fix, phase 80 failed.
