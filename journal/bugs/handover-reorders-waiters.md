# A change of primary reorders the waiters for a lock

Found by [the third check of the promises](../checks/promise-check-3.md).

**Fixed in part.** No data is lost, and no lock gets two holders.

## How it showed

Nine processes on three nodes asked for one `fcntl` lock, 0.3 s apart. After `emberfs volume move` they were served in the order 1, 4, 7, 2, 5, 8, 0, 3, 6. Without the move they were served as they had come, which is what the documents promise.

## Cause

Waiters are not recorded in the stream. Each node repeats its requests to the new primary, which queues them as they arrive, and so node by node.

## Fix

Until a new primary has answered its renewal, a node tells it how long each of its waits has lasted. The primary puts each repeated request ahead of those that began later. This needs protocol version 2.

No waiter can be put ahead of a [next holder](../lock-handover.md), because the stream already counts that one as holding the lock. So the primary names none for 250 ms after such a report. Only the order of a queue changes, and not the rules for a grant.

## What remains

A lock that is freed before every node has reached the new primary goes to the first of the waiters that have. In the test, waiters 1 to 4 were served as 2, 1, 3, 4, and before the fix as 2, 3, 1, 4.
To avoid that, every grant after a change of primary would have to wait for the slowest node, which may be dead. We did not build that.

A node that comes over 250 ms after the others can find a next holder ahead of its older wait. A wait that passes to a node's next daemon counts as a new one, and so does one that began while its node had no primary.

## Test

`a_handover_keeps_the_order_of_the_waiters_for_a_lock` and `a_takeover_keeps_the_order…`, in the engine's directed tests. The first was the expected failure, and now also tries two other orders of the nodes.
`known_bug_a_lock_that_is_freed_during_a_takeover_goes_to_its_first_waiter` shows what remains.

## Cost

There is one new message. For 250 ms after a change of primary that met waiters, a lock that passes to another node costs a commit more.

## Attack

An independent review queued 9 to 13 waiters on up to five nodes, about half of them under the library, for `fcntl` and `flock` locks. They were served in order after one handover, after three, with new waiters between two, and after a kill, a pause or a reload of the primary.
Fifteen processes then took shared and exclusive locks on one counter through 74 handovers, with signals that interrupted their waits. None of the 2,857 updates was lost, and no wait took over 0.3 s. Nothing was found.
