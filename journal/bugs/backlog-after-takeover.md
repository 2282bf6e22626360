# Calls failed just after a takeover, while the new primary was answering

Found by [the second check of the promises](../checks/promise-check-2.md).

## How it showed

On nearly saturated cores, the audit got `EIO` on healthy nodes 3.8 s after a fault, although the takeover had ended at 3.0 s. Nodes that [confirm every call](c5-paused-clock.md) showed it most.

## Cause

A call's deadline was 3.8 s after the primary fell silent, which left the new primary 0.8 s for all the calls that had piled up. The first change that missed it ended its node's session, and that
failed the node's other changes and fenced its lock holders.

## Fix

When a new primary confirms a session, the waiting calls get up to 1.4 s more, but no more than 4.4 s in all (`prolong_backlog` in `engine/src/route/unanswered.rs`).
A backlog that takes longer still fails calls, since they must end within five seconds.

## Test

`a_call_that_has_waited_for_a_takeover_also_waits_for_the_new_primarys_backlog`, which failed without the fix.

## Cost

If the new primary does not answer such a call, it fails up to 0.6 s later than it did, and so do the calls that are queued behind it in the kernel.

## Attack

A review ran 160 threads on two real nodes, which created, locked, wrote and fsynced files, on five cores of a busy machine. The primary was frozen twice in each clock mode. About 30,000 files met no error, and the longest call took 3.2 s,
so no backlog was long enough to need the fix. The new primary was then frozen too, just after each takeover. Calls failed, as they may, but none took over 4.6 s, and no fsynced file was lost.
