# Flushes for records that nobody awaits

> - **Problem.** A small record waits 500 µs for a group commit, and then starts a flush. An fsync that comes just after that waits for two. With slow flushes, a Dovecot delivery waited for 10 flushes where it had 7 commits, and for 7.5 with a timer of 5 ms.
> - **Options.** A longer timer for every record; one only for the records of locks; shipping at once, and flushing later.
> - **Decision.** Only the record of a lock that has waiters gets a longer timer, of 3 ms. With slow flushes, a queue for one lock moves half as fast again.

- **A longer timer for every record** would break the promise that a write begins to commit within half a millisecond (R2).
- **A trial for all locks** let a record wait 5 ms if it was of a lock or an unlock that had already been answered. Any change behind it still leaves within 500 µs. The server's load takes no locks, so it cannot gain.
  Under Dovecot the primary wrote these batches for each delivery, in three alternating runs. The machine was so busy that a delivery took 13 to 42 ms, so nearly every timer ran out, and the rates were noise.

  | clients | as it is | in the trial |
  | --- | --- | --- |
  | 1 | 11.6, 11.7, 13.9 | 12.5, 9.9, 11.5 |
  | 4 | 12.0, 10.9, 11.3 | 10.5, 10.9, 11.1 |

  It also makes a lock several times as likely to be uncommitted when its daemon crashes. [The mirror](one-flush.md) has meanwhile nearly halved what a needless flush costs.
- **Shipping at once and flushing later** would keep R2 and cover changes too. It needs a message that asks the replicas to flush, which then lies on the path of an fsync. We did not build it.

## Locks that have waiters

On an idle machine's disk, 300 processes on three nodes got 483 turns a second, where one got 1,368. [A turn should take one commit](lock-handover.md), and the engine counted no more than it should.
But on tmpfs a whole turn took 460 µs, nearly all of it before the fsync. So we suspected that the timer of the unlock's record often ran out just before that fsync came, which then waited for two flushes.

These are turns a second of 12 processes, in single runs on three busy cores, with 5 ms added to each flush:

| | 500 µs | 3 ms |
| --- | --- | --- |
| on two nodes, neither of them the primary's | 88 | 144 |
| on all three | 77 | 113 |
| one process, whose lock has no waiter | 99 | 95 |

The price is that an unlock from another node can take 2.5 ms longer to return, if others wait and the next holder neither syncs nor unlocks meanwhile. No waiter is delayed, since a grant that needs a record ships it at once.
