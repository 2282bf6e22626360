# Where the tail of a server's load comes from

**The problem.** Under `bench server`, with journals on tmpfs, write and fsync had a median of 0.15 ms and a p99 of 4 to 6 ms.

**The method.** A temporary patch stamped 15 phases of every turn, and the start and end of every flush. `perf` samples were then
joined to the phases by time. The machine had 32 cores and a load average of 50 to 90, so all work took two to three times as
long as on an idle one. Shares and counts hold, and wall times do not.

## What holds the engine threads

Node 1's turns took 2.2 cores for 8,800 operations a second, in 26,000 turns.

| share | phase |
| ---: | --- |
| 40% | walks, plans and answers |
| 14% | checking credentials |
| 16% | the rest of gathering, which visited every channel in every turn |
| 14% | encrypting and sending to two replicas |
| 5% each | reading sockets; replication's turn |
| 3% | refreshing permits |
| under 1% each | the journal; waking callers; jobs for the store |

No function had 3%, other than the kernel's wake-ups. **The tail is utilization, and not one long stall.** At 40% of the load, turns
of over 300 µs filled 3% of the time, and those over 1 ms 0.4%. But the balancer let a thread reach 85% before it shed a shard, and
merged threads again up to 70%. A queue that busy has a p99 of many turns.

A model with Poisson arrivals and the traced lengths of turns gives the p99 of the two waits that an fsync has at its primary, in µs:

| work, in cores | one thread | two | three | two that cover for each other | three that do |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 0.3 | 89 | 50 | 40 | 26 | 23 |
| 0.5 | 259 | 126 | 93 | 61 | 51 |
| 0.7 | 640 | 232 | 171 | 118 | 87 |
| 1.0 | | 499 | 339 | 280 | 155 |

## Reads through another node

They had raised the p99 by 1.7 to 7 times. We guessed that each left a lease or a callback that the next write had to revoke.
**That was wrong.** A write after a remote `stat`, read or listing had a median of 317 to 351 µs, and the write after that 302 to 323.

The cost is in connecting. A process's first call at each of a node's shards took 0.8 to 1.3 ms, and later ones 0.1 ms or less. With
1% of reads remote, 64 processes make their 576 channels to the other node at 50 a second, all through the run. Each holds up its own
process's next writes, and the engine thread of a replica.

## Suspects that were cleared

- **Page faults.** The first engine thread took 500 to 1,200 a second, mostly in buffers for large messages, for 0.4% of the samples.
  Never purging the heap left 417 of 707, and huge pages 125. Neither changed the median, and huge pages cost 120 MB.
- **Logging.** It was in no profile.
- **Several journals.** A node's shards share one journal and one flush.
- **Large messages** already enter 64 KB at a time, and admitting them took 0.7% of the turns' time.

## On a disk

A flush took 320 to 390 µs at the median. From the request for one until the flusher began it took 9 µs at the median, and 450 to 1,450 at the
p99 on the primary, against 100 to 220 on a replica. The flusher shares the first engine thread's processor, and that thread yielded only when it
had nothing to do.
