# The fleet, after the work on speed

**Servers of eight cores now nearly carry their load, and no call failed, neither in overload nor through the loss of a site and a server. But the p99 is 4 to 13 times the floor's, and the processor time has hardly fallen.**
Unless a section says otherwise, the programs are release builds of 2ad8dfd1, whose optimizer's profile is older than this work.

## The questions

One machine cannot give many servers a whole load each, and [its stand-in](../../scripts/crowded) has only one crowded server.

1. On twelve servers, halfway through the work: do the stand-in's gains carry over, and what uses the processors of a real server?
2. On twelve again: is [one connection for each peer](../trailing-replicas.md) better than one for each shard, where packets are dear?
3. On 24, as in [the first check](24-machines.md): does the median server carry its load within twice the floor? At one and a half times what the servers carry, does any call fail, or any volume move twice? Under a load that never stops, do the survivors outlast a site and then a server?

## The stand-in

`scripts/crowded` gives one node six cores, 96 copies, a whole load and a tunnel with a round trip of 4 ms. Its peers only supply the other two thirds of its records, so it costs three servers and not 24.
It collapses as the fleet does: two engine threads were saturated beside 1.3 idle cores, and the p99 was nearly all lateness. It is very sensitive to stolen time. One build had a p99 of 59 ms on a quiet host, and 4 s when the host stole a twelfth of the machine.

| three alternating runs of 8 s | 0.6 | now |
| --- | --- | --- |
| write + fsync: p50, ms | 17.5, 8.3, 7.4 | 7.1, 6.7, 6.7 |
| p99 | 447, 85, 37 | 59, 14, 14 |
| a poll; a delivery, p50 of the middle run | 0.86; 29 | 0.04; 19 |
| cores, with callers and tunnel | 4.9, 4.6, 4.6 | 4.2, 4.0, 4.0 |
| segments a second | 17,000 to 21,400 | 11,200 |

Each change's own gain is on its page: [the pace](../pace.md), [trailing replicas](../trailing-replicas.md) and [fewer waits](../fewer-waits.md).

## Twelve servers

The first run had an untrusted clock by mistake, and we kept only part of its table. It still collapsed. Its profile was flat, and the callers used as much as the engine.

The second had quick builds and a trusted clock. With a connection for each shard the median server's p99 was 300 and 133 ms, and with one for each peer 71 and 456. The hosts stole 0.5, 0.2, 0.2 and 1.1 cores in those runs, which explains their order.
Sharing saved about a tenth of the machine's processor time. On a stand-in of four cores it made 2,809, 2,920 and 2,476 writes a second, against 2,215, 2,956 and 2,877.
That is no clear gain, and sharing lets records overtake each other, so it stays [a patch](../one-connection.patch).

## Where the time goes, on 24

The method is the first check's. The builds alternated, on a new cluster for each run of 10 s. We made two runs of each and not three. The last had its data on the root disk, whose flush is quicker.
A cell of three has the median server, the 90th percentile and the last. The limit is a round trip and a flush at rest.

| | the floor | 0.6 | now | 0.6 again | now again |
| --- | --- | --- | --- | --- | --- |
| the limit, p50 in ms | 2.9 | 3.0 | 3.0 | 2.7 | 2.7 |
| the median server's writes a second | 3,086 | 2,645 | **2,592** | 2,619 | **3,062** |
| write + fsync: p50, ms | 7.6, 11, 35 | 66, 1,520, 5,046 | 14, 46, 79 | 28, 2,313, 4,467 | 12, 25, 5,763 |
| **p99, ms** | 16, 116, 723 | 1,793, 6,006, 9,404 | **207**, 3,498, 5,960 | 1,082, 10,419, 11,065 | **71**, 472, 10,075 |
| servers with a failed call | 0 | 0 | 0 | 1 | 0 |
| a typical write: late; in `fsync` | | 34; 32 | 0.4; 13 | 3; 26 | 0.3; 12 |
| the slowest 1% | | 2,185; 26 | 1,126; 20 | 1,350; 29 | 77; 23 |
| a poll; a delivery, p50 | | 3.2; 98 | 0.04; 44 | 2.1; 71 | 0.04; 38 |
| cores: busy; idle; stolen | 3.8; 4.0; 0.1 | 6.1; 1.6; 0.2 | 5.7; 1.9; 0.2 | 5.8; 1.8; 0.1 | 5.5; 2.0; 0.3 |
| the engine threads: running; waiting for a core | | 1.8; 1.1 | 1.8; 1.7 | 1.9; 1.0 | 1.9; 1.5 |
| callers; digestion and compaction | 1.1 | 1.2; 0.7 | 1.0; 0.5 | 1.1; 0.4 | 1.2; 0.4 |
| the disk: share of the time busy; MB/s | 0.14; 46 | 0.41; 213 | 0.38; 226 | 0.39; 203 | 0.38; 233 |
| handovers; servers that gave any; volumes that moved twice | | 154; 20; 5 | 65; 2; 0 | 113; 17; 8 | 43; 2; 0 |

- In the first new run the median server's p99 was 30 to 120 ms for six seconds, and then 1.4 s. Two servers gave all their volumes away in that run. We have not traced the rise.
- A server that falls seconds behind still gives up its volumes, after which its calls are remote.
- The count of segments hardly fell, from 85,000 to 80,000. It seems to include the tunnel's own, and so mostly to count bytes.
- FL4 showed in every cluster of both builds, and only on node 1.

## Overload, and two losses

**One and a half times the load, for 60 s.** The median server made 3,091 writes a second of the 4,650 that were offered, and the best 4,291. No call failed, and every answer was right.
**But the log has about 500 handovers, and 66 volumes moved more than once,** counting the run before it. We did not time the backlog's draining.

**A site and then a server, at a survivor's whole load.** The site was cut off and killed after 10 s, and a server 70 s later. Their disks lost nothing, and they did not return.

| | |
| --- | --- |
| survivors' fsyncs; failed; wrong mailboxes | 4,457,882; 0; 0 |
| probes' synced writes; failed; lost | 275,804; 0; 0 |
| a survivor's fsyncs a second, of 3,100 | **about 2,700** |
| the median server's p99 with its backlog: before; at worst | 22 ms; **29 s** |
| the longest probe; the longest operation once begun | **5.15 s** (one probe); 11.6 s |
| from the site's loss until every volume had its third seat | under 50 s |

## What it costs on 32 cores

`scripts/scorecard`, in three alternating runs. Three nodes share one disk. Times are in ms.

| | 0.6 | now |
| --- | --- | --- |
| a server's load: p50 | 1.2, 1.4, 1.5 | 1.2, 1.2, 1.3 |
| **p99** | 4.2, 4.6, 6.4 | **68, 11, 10** |
| **its worst second** | 16, 6.3, 14 | **156, 97, 139** |
| ext4's p99 in the same runs | 3.2, 2.1, 3.0 | 3.4, 66, 3.0 |
| in a guest: p99 | 30, 17, 11 | **108, 26, 69** |
| Dovecot's deliveries over ext4's | 0.56, 0.71, 0.75 | 0.78, 0.80, 0.75 |
| in a guest | 0.46, 0.55, 0.54 | 0.62, 0.62, 0.59 |
| the bare mount's p99 | 12, 6.1, 6.5 | 5.9, 5.6, 5.9 |

**So the tail was worse there.** That was [SX7](../bugs/sx7-large-writes-wait-for-an-idle-link.md), which is fixed. Every figure on this page is from before that fix. The first version, 2b13ec6, was not run again.

## What stands in the way

- **The processor time of each call.** The engine needs 0.6 ms for each write and its share of the other calls, the callers 0.35, and digestion 0.13. Batching removed a tenth of the total, and the rest is a flat profile. Only fewer calls or a shorter path for each can halve it.
- **The scheduler.** Engine threads wait for a core for 45% of their time while two cores are idle. A fourth thread only lengthened that wait, and real-time priority starved the callers.
- **Serial callers.** The slowest writes are late, and not slow: they wait behind their own process's delivery, which needs 2.5 commits.
