# C14. A primary whose heartbeats alone get through was replaced too late

## Cause

Such a primary stopped asking for promises once a replica had left its records unanswered for 1 s. The takeover came 3 s later, when calls had already failed.
An idle primary sent no records, so it noticed nothing at all.

## Fix

The wait is 600 ms, as it is for a heartbeat's answer. A replica that has acknowledged nothing in any volume of a shard is probed in one of them, five times a second,
and that probe stands for all. So the lease ends 3.8 s after the cut at the latest, and calls fail only after 4 s.

[An earlier attempt](../mending-the-checkers.md) probed every volume, so its idle traffic grew with their number. Our first form sent no extra probes to a replica that was down.
An idle primary then took longer to regain its lease after a cut, and `a_promise_renewed_while_a_claim_was_on_its_way_is_kept` failed.

## Test

`a_primary_that_gets_only_heartbeats_through_is_replaced_before_calls_fail`, in the simulator. Its check of errors no longer excuses this fault.

## Cost

An idle shard sends each replica five small messages a second, beside ten heartbeats. A primary whose connections for data stall is suspected after 2.6 s instead of 3.
The margin is 200 ms, so a slow election still fails calls. We did not try this fault on real nodes.
