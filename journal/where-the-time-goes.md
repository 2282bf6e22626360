# Where the time goes, with every server loaded

## The question for many machines

On one machine, three nodes share one disk, a round trip costs 25 µs, and a node has two peers. At the target a server has its own disk, its replicas are 1 ms away, and it has
32 peers, so that few records share a packet. No run has had a whole server's load on every machine. What does a write and fsync wait for there, and which servers are last?
Nine servers come first, to check the method. Then comes the largest fleet of eight-core machines that we can have.

## The method

[The audit's `peak`](../scripts/audit/README.md#a-fleet-at-its-peak) gives every server `emberfs bench server` at the same moment, and checks every answer. The same machines then run that load on their local ext4,
and the floor, with its replicas on servers in the other two sites. Meanwhile each machine times a durable write of 8 KB and a round trip to another site, a hundred times a second, and reads the kernel's counters.

- **The limit** for one write is a round trip and a flush, as those probes time them at rest. The floor shows what bare replication reaches at the same rate, with its queueing.
- **The phases** come from the callers. *Late* is from when a write was due until it began. The typical write is the mean of those between the 40th and 60th percentiles, and the slowest are the last 1%.

The machines are virtual, with eight cores, and their traffic goes through a tunnel that uses those cores. Their hosts steal up to five of the eight, and their speeds differ by up to twice.
So a round trip takes 3 to 6 ms where the target has 1. Each server has 256 callers, since 64 that each wait 20 ms cannot make 3,100 calls a second: our first run measured only that.

## Nine servers, before the speed work

This is the release build of 52e759d5, in three sites, with TLS, a trusted clock and journals on disk. Each column is one run of 10 s. A cell has the median server, and then the last.

| | local ext4 | the floor | emberfs, a quarter of the load | emberfs | emberfs again |
| --- | --- | --- | --- | --- | --- |
| the limit: a round trip and a flush at rest, p50 in ms | | 6.4 | 3.9 | 3.3 | 2.9 |
| write + fsync: p50, ms | 4.6, 22 | 7.7, 27 | 6.1, 9.7 | 86, 7,072 | 23, 1,851 |
| **p99, ms** | 47, 182 | 20, 399 | 43, 52 | **3,085, 11,090** | **605, 6,396** |
| the typical write: late; in `write`; in `fsync` | 0.7; 0.07; 3.9 | | 0.3; 0.08; 5.7 | 58; 0.3; 32 | 1.6; 0.07; 21 |
| the slowest 1% | 16; 0.3; 47 | | 11; 19; 29 | 3,488; 3.7; 25 | 860; 0.02; 25 |
| cores: busy; idle; stolen | 2.3; 2.4; 3.1 | 4.5; 3.0; 0.4 | 3.9; 2.5; 1.6 | 5.3; 2.1; 0.5 | 5.0; 1.8; 1.1 |
| of those, callers; the node's threads | 1.8; 0.5 (at rest) | 1.0; 0.5 (at rest) | 1.0; 2.0 | 1.2; 2.6 | 1.3; 2.5 |
| the disk: share of the time busy; MB/s | 0.94; 69 | 0.22; 47 | 0.49; 47 | 0.57; 171 | 0.63; 183 |
| TCP segments sent a second | 2,600 | 28,000 | 33,000 | 74,000 | 71,000 |
| under the load, p50 in ms: a round trip; a flush | 9.7; 2.2 | 5.6; 0.5 | 4.8; 0.7 | 3.5; 0.7 | 5.5; 0.9 |

One server's load did not start in the run at a quarter, and its message was lost. No other run had an error or a wrong answer.

**The servers were computing, and not waiting for the disk or the link.** Eight cores allow two engine threads, and both were busy all the time. A typical `fsync` took 21 to 32 ms, of which the round trip and the flush
explain 4 to 6. The rest was spent in queues for an engine thread, on the primary and again on the replica: a poll of three `stat` calls, which touches neither link nor disk, took 1 to 7 ms. The slowest writes were
late, because their processes had a backlog.

**The last servers were last because their hosts stole most.** In the second run the server that lost 0.1 cores had a p99 of 64 ms, and those that lost 1.1 to 2 had 0.6 to 6.4 s.

The engine threads' profile is flat. Waking callers takes 10%, copying 7%, sending 7%, checking credentials 6%, the caches of inodes and names 4%, and receiving 3%.
On 32 cores all this hides behind four threads that mostly poll. So what to speed up is the work for each call, and most of all under overload, where batches should grow.

With `engine_threads = 4`, the engine took 2.6 cores and starved the tunnel, whose round trip rose to 16 ms. The restart had also left four servers with no primary, so that run compares with nothing.
A node at rest used half a core, in its polling loop.

## 249 servers, with the mirror and the commit lane

The target has 1,200 servers. We had about 2,000 cores, so this is **249 servers of eight cores**, in three sites, with 7,968 volumes and up to 32 peers each. Creating the volumes from every server took about a minute.
It is a release build with the mirror, the commit lane, brief leases and stragglers, and an old profile. It lacks two later cuts for small machines: the completion thread, and the end of polling at rest.
Each column is one run of 10 s. A cell has the median server, the 90th percentile and the last.

| | the floor | emberfs, half the load | emberfs |
| --- | --- | --- | --- |
| the limit: a round trip and a flush at rest, p50; the sum of their p99s, ms | 2.5; 9.0 | 2.4; 6.8 | 2.3; 6.6 |
| writes a second, of 3,100 or 1,550: the median server; the fleet | 3,096 | 1,526; 360,000 | **2,034; 510,000 of 772,000** |
| write + fsync: p50, ms | 6.2, 13, 2,781 | 6.8, 40, 10,352 | 129, 3,915, 10,838 |
| **p99, ms** | 18, 62, 4,113 | **87, 2,525, 12,306** | **6,430, 10,234, 14,252** |
| the median server's typical write: late; in `write`; in `fsync` | | 0.23; 0.04; 6.6 | 109; 1.5; 33 |
| its slowest 1% | | 121; 8.2; 36 | 7,323; 12; 27 |
| a round trip and a flush under the load, p50 | 3.6; 0.4 | 4.8; 0.6 | 5.0; 0.7 |
| a poll, which needs neither, p50 | | 0.46, 4.3, 49 | 2.7, 8.8, 28 |
| cores: busy; idle; stolen | 5.0; 2.6; 0.3 | 4.5; 2.5; 0.8 | 5.1; 2.1; 0.7 |
| the two engine threads: running; waiting for a core | 0.8; 0.06 (at rest) | 1.63; 0.32 | 1.56; 0.39 |
| callers; digestion and compaction; the flusher; other threads | 0.96 | 0.86; 0.34; 0.13; 0.13 | 0.87; 0.48; 0.14; 0.17 |
| the tunnel and the kernel, which is the rest | | 1.4 | 1.9 |
| the disk: share of the time busy; MB/s | 0.19; 48 | 0.45; 123 | 0.47; 203 |
| TCP segments sent a second | 37,000 | 65,000 | 88,000 |

None of 11 million writes failed, and every mailbox read back right. One server led no volume when the second run began, and so had no load.
Only 218 servers reported the floor, and 21 of those had no figures. The one that we looked at had dialled its neighbour before that listened. The run on the local disk did not end in time, because it waited for those servers.

| cores stolen by the host | servers, at half the load | their median p50 and p99, ms | servers, at the whole load | p50, p99 |
| --- | --- | --- | --- | --- |
| under 0.3 | 55 | 4.6, 48 | 72 | 29, 3,610 |
| 0.3 to 1 | 90 | 5.9, 52 | 88 | 85, 5,620 |
| 1 to 2 | 63 | 8.7, 102 | 58 | 749, 7,082 |
| over 2 | 41 | 64, 2,561 | 30 | 4,507, 10,821 |

**At half the load the typical write waits for the link:** 5.4 of its 6.6 ms are a round trip and a flush. That is 2.8 times the limit at rest, and level with the floor.
The last servers are those whose hosts stole over two cores.

**At the whole load nearly every server falls behind, even where nothing is stolen.** Both engine threads run or wait for a core all the time, while two cores are idle. This is worse than on nine servers, which made 2,550 to 2,840 writes
a second. The fleets differ in their peers, 32 against 8, and in their builds, and we ran neither build on the other fleet. So this does not show that the speed work helped such machines, nor that it did not harm them.

## What stands in the way

1. **The engine's work for each call, on a machine with few cores.** The default allows a third of the cores, and the load needs over two of these. A third thread would find an idle core.
2. **Packets.** A server sends about 30 segments for each commit at half the load, and that count includes its work as a replica and the tunnel's own. With nine shards and 32 peers, hardly any two records share one. We expected one connection for each peer to help, but [the sum says otherwise](trailing-replicas.md#what-is-sent).
3. **Waking callers from the engine threads**, which the completion thread now does. It gave two saturated threads a fifth more [on one machine](work-per-call.md).

On 32 idle cores none of these shows: see [the scorecards](scorecards.md).

## Three servers on one machine (f7d115b8)

This is the release build, with a server's whole load on each of three nodes, on 32 virtual processors and one disk. **No fleet has run this build.** Each column is the quietest of three runs of 5 s, of which one second is a burst.
The limit is the floor at the same rate, from the scorecard's runs, with 1 ms added for the distance. Times are in µs, and cores are for the whole machine.

| | tmpfs | tmpfs, 1 ms apart | disk |
| --- | --- | --- | --- |
| cores that the host stole | 0.0 | 0.1 | 0.9 |
| the limit: p50; p99 | 79; 135 | 1,079; 1,135 | 830; 1,830 |
| write + fsync on the median node: p50 | 196 | 1,286 | 1,520 |
| **p99: the first node, the median, the last** | **640, 660, 677** | **1,919, 2,072, 2,326** | **6,455, 6,537, 6,996** |
| that over the limit: p50; p99 | 2.5; 4.9 | 1.2; 1.8 | 1.8; 3.6 |
| the worst second's p99 | 782 | 2,408 | 12,386 |
| the typical write: late; in `write`; in `fsync` | 49; 12; 135 | 54; 20; 1,212 | 74; 40; 1,411 |
| the slowest 1% | 332; 27; 988 | 1,191; 267; 1,945 | 10,580; 108; 4,231 |
| engine threads, with their polling: running; waiting for a core | 6.9; 0.01 | 8.2; 0.01 | 7.3; 0.26 |
| callers: running; waiting for a core | 5.4; 2.0 | 5.3; 2.8 | 5.3; 3.9 |
| digestion; warming; send workers | 0.8; 0.2; 0.1 | 0.8; 0.3; 0.2 | 0.9; 0.3; 0.2 |
| the flushers; the relays that make the distance | | 3.1 for the relays | 0.5 for the flushers |
| TCP segments a second | 73,000 | 147,000, since the relay repeats each | 66,000 |

The three nodes differ little, since they share the machine. The host was busy in all three of these runs on disk. In quieter ones without phases, the p50 was 990 to 1,210 and the p99 3,050 to 4,970, or 1.6 to 2.7 times the limit.

## Why the p99 at 1 ms was three round trips

It is not that a commit takes more than one. The typical `fsync` takes 1.2 ms. Runs of the earlier build, with each operation's time on a run queue, showed these parts.

1. **The burst filled the machine.** Its second is a fifth of the run, so it decides the p99 once callers queue for processors. The relays' three polling threads bring that nearer. [Polite polling](polite-polling.md) softens it, and [cheaper calls](cheaper-calls.md) put it off.
2. **The tail that tmpfs has anyway**, of about 0.5 ms. A third to a half of it is a caller that waits for a processor. So 1.4 ms at a distance needs 0.4 ms without one.
3. **A process's own large delivery**, which takes 11 to 12 ms for each MB at that distance. Its next write is then late.
4. **Recalls of read leases.** They are our reading of the 0.2 to 0.3 ms in `write`, which would be a round trip for a fifth of the slowest writes. Leases become [brief](brief-leases.md) in a volume only after its first recall, so a short run meets many. Making a whole shard wary at once is untried.

## The slowest fsyncs, stage by stage

[A trial build](stamps.patch) of 54397479 stamps each call in the caller, each turn of an engine thread, each record and acknowledgement on both nodes, and each packet in the relay. Its `trial/run.py` follows every slow write through those stamps.
The build is optimized, but has no profile and no link-time optimization. So every node got 80% of a server's load, at which its turns took 1.7 to 1.9 cores, as a release's do at the whole load.

Cells are mean µs, of the typical write and then of the slowest 2%. Each column is one run of 10 s, from which the host stole at most 0.02 cores. Only the largest stages were printed, so the sums are a little short.

| | tmpfs | tmpfs again | 1 ms apart | 1 ms apart again |
| --- | --- | --- | --- | --- |
| p50; p99 | 300; 791 | 305; 874 | 1,370; 2,055 | 1,368; 2,074 |
| **behind other shards' turns**: on the primary, the replica, and the primary again | 29; **281** | 29; **304** | 47; **362** | 44; **362** |
| **behind its own shard's earlier turns** | 55; **153** | 58; **197** | 58; **214** | 62; **226** |
| the three turns that carry it, with the journal and the answer | 90; 244 | 89; 292 | 92; 226 | 90; 191 |
| the caller waits for its timer or a processor | 75; 282 | 73; 258 | 95; 332 | 98; 250 |
| behind the process's own earlier call, mostly a large delivery | 0; 107 | 0; 79 | 0; 114 | 0; 97 |
| in `write`, which includes recalls of leases | 21; 43 | 21; 49 | 26; 111 | 21; 92 |
| on the wire or in the relay, beyond the set distance | 23; 8 | 22; 11 | 32; 20 | 57; 187 |

**A commit takes one round trip, and the relay is seldom late.** It delivered 19 to 24 µs after a packet was due, and 104 to 226 at the p99. A second had three to six recalls beside 7,400 writes.
The tail at a distance is the tail of tmpfs, plus about 0.3 ms.

**Over half of the excess is queueing for an engine thread,** which a commit needs three times. We printed every thread's turns during 42 such waits. In nearly all, every thread was busy, with turns two to four times their usual length.
So covering works, and what is left is the work for each call. Sending is 17% of it, the engine's own `turn` 11%, and the journal 3%.

**On a busy host the callers decide it.** With a core stolen, over half of the slowest had waited for a processor, mostly behind other callers. With ten stolen, waking callers took a fifth of the engine's time, and the nodes fell behind.

These switches took turns at random within each run. Cells are p99s in µs, without the switch and with it.

| tried | tmpfs | 1 ms apart | |
| --- | --- | --- | --- |
| A polite engine thread also yields after a pass that had work. | 899, 791, 874; 979, 758, 890 | 2,055, 2,074; 2,072, 1,903 | no gain |
| Engine threads keep to the upper half of the processors, since the kernel packs callers onto the lower. | the same; 1,027, 875, 951 | the same; 1,857, 2,159 | no gain |
| They keep to the lower half. | the same; 1,541, 1,262, 1,172 | | worse |
| The relay yields when it is idle. | | the same; 2,173, 1,991 | no gain |
| A large message's shares are 100 µs apart, and not 400. | | 3,807, 3,266; 3,586, 4,354, on a busy host | Its delivery still took 7 ms, since only four shares may be uncommitted. |
| A thread spins for 3 ms on the journal's lock, and not 50 µs. | 2,971; 2,880, on a busy host | | We had suspected that lock, since all threads are slow at once. Waiting for it is 0.5% of the turns' time. |
| The completion threads wake every caller, at 110% of the load. | 3,374, 1,530, 1,474; 3,525, 1,300, 3,550 | | No gain, nor on disk: 2,824, 2,238, 3,443; 3,075, 3,169, 2,679. We did not catch a host that stole several cores. |

## What stands in the way now

- **On tmpfs and at a distance:** turns of the engine in which no function stands out, and then callers that the kernel packs onto few processors.
- **On disk:** three journals on one virtual disk. The floor's own p99 is 1.8 ms. [Changes to the flusher's scheduling](trailing-replicas.md#other-trials-on-the-way) gained nothing.
- **A burst fills the journal to over half**, since a server also journals for two others. Large writers are then paced. That did not decide the tail here, but it may on a slower disk.
- **Background work.** With two million files on tmpfs, at `opt-level = 2`, the p99 was 0.69 ms, then 1.5 beside full backups, and 0.87 after them, in one run. [Backups now cost less](backup-tail.md). RocksDB's layout is unchanged.
