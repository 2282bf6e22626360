# Flushes for records that nobody awaits

> - **Problem.** A small record waits 500 µs for a group commit, and then starts a flush. An fsync that comes just after that waits for two. With slow flushes, a Dovecot delivery waited for 10 flushes where it had 7 commits, and for 7.5 with a timer of 5 ms.
> - **Options.** A longer timer for every record; one only for the records of locks; shipping at once, and flushing later.
> - **Decision.** None, for now. [The patch](unawaited-records.patch) for locks is written, but we could not show a gain.

- **A longer timer for every record** would break the promise that a write begins to commit within half a millisecond (R2).
- **The patch** lets a record wait 5 ms if it is of a lock or an unlock that has already been answered. Any change behind it still leaves within 500 µs. The server's load takes no locks, so it cannot gain.
  Under Dovecot the primary wrote these batches for each delivery, in three alternating runs. The machine was so busy that a delivery took 13 to 42 ms, so nearly every timer ran out, and the rates were noise.

  | clients | as it is | with the patch |
  | --- | --- | --- |
  | 1 | 11.6, 11.7, 13.9 | 12.5, 9.9, 11.5 |
  | 4 | 12.0, 10.9, 11.3 | 10.5, 10.9, 11.1 |

  It also makes a lock several times as likely to be uncommitted when its daemon crashes. [The mirror](one-flush.md) has meanwhile nearly halved what a needless flush costs.
- **Shipping at once and flushing later** would keep R2 and cover changes too. It needs a message that asks the replicas to flush, which then lies on the path of an fsync. We did not build it.

What is left: time Dovecot with the patch on an idle machine's disk. If it gains, change R2, run the simulator and have it attacked. Only clippy and those runs have checked it.
