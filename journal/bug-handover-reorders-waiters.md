# A change of primary reorders the waiters for a lock

Found by the tester who made [the third check of the promises](promise-check-3.md).

**Open.** No data is lost, and no lock gets two holders.

## How it showed

Nine processes on three nodes asked for one `fcntl` lock, 0.3 s apart. After `emberfs volume move` they were served in the order 1, 4, 7, 2, 5, 8, 0, 3, 6. Without the move they were served as they had come, which is what the documents promise.

## Cause

Waiters are not recorded in the stream. Each node repeats its requests to the new primary, which queues them as they arrive, and so node by node.

## What a fix needs

Each repeated request would have to say how long it has waited, and the primary would have to insert it by that. The order would still be wrong for a lock that is freed before every node has reached the new primary, unless grants waited for the slowest node.
We did not try this.

## Test

`known_bug_a_handover_keeps_the_order_of_the_waiters_for_a_lock`, in the engine's directed tests. It passes if the handover is left out.
