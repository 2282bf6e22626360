# A node that held back its next session took a sound primary for unreachable

Found by a review of the promises.

## How it showed

After two faults in turn, a call timed out and ended its node's session with a volume that had kept its primary. Every new call on that volume then failed at once for 2 to 3 s, even on the primary's own node.

## Cause

A node may not replace a session while a change in another volume relies on one of its locks ([U1](u1-lock-in-another-volume.md)). The route sent nothing meanwhile, but counted each renewal that it had not sent as unanswered.
The next call that timed out therefore marked the volume as unreachable.

## Fix

The route goes on asking for a session, without naming the old one, which therefore stays. The primary answers such a request with the sign of life that it already gives while a new session waits for its commit.
So new calls wait for the session, and fail early only if the primary really is silent.

## Test

`a_route_that_holds_back_its_next_session…` in the engine's `directed/fences.rs` fails without the fix.

## Cost

Such calls wait for up to 3 s instead of failing. One that arrives within 100 ms after another has timed out can still fail at once. The fix needs version 2.

## Attack

A review ran the finder's plan once on each build, with five rounds of two faults. The rule `available` broke four times before the fix, and never after it in 530,000 calls, in which no rule about data or locks broke either.
Calls of over 5 s on the restarted node remain in both builds: four of up to 6.3 s after the fix, and seven of up to 7.0 s before it.
