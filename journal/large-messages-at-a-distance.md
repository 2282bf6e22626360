# Large messages at a distance

> - **Problem.** With 1 ms between nodes, the slowest 1% of writes began 4 to 8 ms late, behind their own process's large delivery, whose p99 was 22 to 29 ms.
> - **Decision.** A share of a large message waits for the last one's commit, or for its local flush and 400 µs, whichever comes first.
> - **Result.** That delivery's p99 is 10 to 14 ms, and the slowest writes are 1 to 2 ms late.

[A large message enters 64 KB for each commit](disk-tail.md), so that the journal's batches stay small. On loopback that is a share every 200 to 600 µs. At a distance it is one for each round trip, although nothing is queueing.
`bench server` showed this once it gave the phases of its slowest writes: they spent twice as long being late as in `fsync`.

What a share must not do is fill a disk's batch or a link. The primary's own flush stands for the first. For the second, shares are 400 µs apart, which is 160 MB/s, and the rule lapses once four are uncommitted.
We did not try other constants.

One loaded node of three, on tmpfs, 1 ms apart, with no reads from another node, so that [brief leases](brief-leases.md) play no part. These are two alternating runs on 32 cores, in ms. The host was busy in the first run before the change.

| | before | after |
| --- | --- | --- |
| a delivery's p99 | 23.5, 28.6 | 13.7, 12.1 |
| how late the slowest 1% of writes began | 5.0, 8.3 | 2.2, 2.3 |
| write + fsync: p99 | 2.36, 2.37 | 1.81, 1.94 |
| the same, with reads from another node and brief leases | 2.90, 2.52 | 1.94, 1.80 |

Two earlier runs without this change had a p99 of 1.74 and 1.81 ms, with a delivery's at 24 to 28. So the gain at the p99 of writes depends on whether late ones reach 1%, and only the delivery's is certain.
Medians on loopback were 10 to 50 µs higher in each second run of a pair, which always had the change. Neither change is on that path, but we did not reverse the order to show it.
