# E19. A new primary gave a lock to a later waiter

This was a known issue of 0.3. The independent test of the core at 447e5fa2 found that it needs no fault (TC2).

## How it showed

A lock that was freed during a takeover went to a later waiter. At a plain handover, a reader overtook a waiting writer.

## Cause

Each node resends its waits to the new primary, which granted the first that fitted.

## Fix

A new primary queues all waits, and grants none until every session has reported and resent its own, or 200 ms have passed.
A wait still loses its place when its own daemon restarts, and a request that does not wait can still come first.

## Cost

If a node with a session is silent, waits for locks take up to 200 ms longer after a takeover or handover.

## Test

`a_lock_that_is_freed_during_a_takeover_goes_to_its_first_waiter` and `a_reader_stays_behind_a_waiting_writer_through_a_handover` in the engine. Both failed before the fix.
