# NC4. At a round trip of 500 ms, nodes could not connect

Found by the independent test of the core of release 0.4.

## How it showed

Every write failed for as long as the delay lasted, although no packet was lost.

## Cause

When both ends dial at once, the lower node keeps its own connection. But it did so only within 250 ms of its dial, and the peer's hello takes two and a half round trips.
So each end closed its own connection in favour of the other's, and both dialled again.

## Fix

The 250 ms grow by five times as long as the dial took to be answered, up to 3 s.

## Cost

A peer that loses a new connection within that time is refused until it has passed.

## Test

`dials_that_cross_on_a_slow_network_leave_the_lower_nodes_connection` in `net`. In case NC4, 34 of 34 writes failed before, and 0 of 17 after.
