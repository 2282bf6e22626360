# A waiter that had inherited a lock lost its place in the queue

Found by a review of the promises, who wrote none of the code.

## How it showed

A process under `flock(1)` waited for a lock on another file. A plain process asked 0.15 s later and was served first, in five rounds of five.

## Cause

[A wait whose process is found to share a lock](h7a-deadlock-across-volumes.md) was withdrawn after 500 ms, and made again as a holder's. The new request joined the end of the queue.

## Fix

The node resends the same request as a holder's, and the primary marks the waiter where it stands (`let_overtake`). If that message is lost, or comes before the wait is queued, the next resend says the same.

## Test

`a_waiter_that_has_inherited_a_flock_keeps_its_place_in_the_queue`, in the engine's directed tests, fails without the fix. The review's script now has the right order in five rounds of five.

## Cost

None.

## Attack

An independent review ran 34 cases at once on three nodes, with `flock` and `fcntl` locks, and with the inherited lock in the same volume or another. Eight were queues of heirs and plain waiters, sixteen would deadlock unless an heir
overtook a writer, and in ten an heir was killed as it waited. They ran with no fault, with a short pause of the primary, with a pause of 3.5 s, and with a crash and a reload of its daemon.
No wait was lost, none deadlocked, and every queue kept its order. Without the fix, all eight queues were out of order with no fault.

A reload of the waiters' own daemon lost no wait either. It reorders them, with or without the fix, which is [a known issue](handover-reorders-waiters.md).
