# Rebuilds beside mail, and rebuilds that resume

> - **Problem.** Beside mail, a rebuild stayed at its floor of 32 MB/s, and still raised mail's p99. A change of primary threw hours of it away.
> - **Options.** A higher floor, smaller chunks, or taking the bytes off the engine threads. Storing a rebuild in the map, or having the new copy report itself.
> - **Decision.** Chunks have their own connections and threads, on a quarter of the processors, where callers do not yield. A rebuild may add 0.5 ms to mail's p99, up to 600 MB/s. The new copy reports itself.
> - **Result.** 527 MB/s beside mail, whose p99 went from about 0.7 to 1.56 ms. The target of 1.2 times is missed.

## Why it was slow

The first three changes made the *fast pacer* (77eaafd2, 61165479), which we [removed again](#what-delays-mail).

| cause | change |
| --- | --- |
| The pacer halved the rate in a second whose p99 was over 1.2 times the usual, and otherwise added a quarter. That sinks if a quarter of all seconds look bad, which noise alone can do. | The steps are equal. It halves only for three bad intervals in a row, or for twice the usual. |
| Each step began from the rate that had been *reached*. A seed stops to read each pack back, so it lost speed even in good seconds once it was stopped for a fifth of the time. | The rate may be three times what is reached. |
| It took 13 s to climb from 32 to 500 MB/s. | It doubles until it finds a limit, in intervals of 600 commits and flushes. |
| An engine thread decrypted and copied every chunk, and records queued behind chunks on one connection. | Each shard has a [bulk thread](../crates/daemon/src/core/shard/bulk.rs) with its own connections. The protocol already allowed any order. |
| At the floor a chunk had 32 KB, and woke five threads. | A chunk carries 8 ms of the transfer in place of 1 ms. |

A wrong guess: short intervals at rest too. Two seconds of a burst could then fill the whole history of usual p99s.

## Results

These are single runs of `scripts/rebuild`, with four nodes and 1,667 writes a second on eight cores of an overloaded machine. The old build is a release build, and the new ones are at `opt-level` 2.

| | rebuild, MB/s | p99 in ms: before, during, after | ageing, MB/s | p99: before, during, after |
| --- | --- | --- | --- | --- |
| old | 35 | 0.40, 3.1, 1.1 | 114 | 0.46, 1.4, 0.40 |
| old | 37 | 0.36, 1.6, 0.41 | 132 | 0.97, 1.9, 0.36 |
| new, with that wrong guess | 297 | 2.6, 4.3, 0.66 | 578 | 0.56, 3.9, 2.6 |
| the same with `SCHED_BATCH` for background threads | 294 | 0.77, 8.3, 5.2 | 507 | 0.81, 2.5, 0.77 |
| new | 296 | 0.94, 6.3, 3.0 | 465 | 3.5, 5.9, 0.94 |
| new | 261 | 3.6, 8.2, 5.4 | 563 | 6.7, 4.2, 3.6 |

The p99 at rest varies tenfold, so this cannot judge a factor of 1.2, and we did not time the changes one by one. A trace of context switches showed what delays mail there.
Polling engines and the load take five of the eight cores, and a background thread that wakes takes one of theirs for 0.7 ms on average.
`SCHED_IDLE` would prevent that. We did not try it, since those threads hold the store's writer, and a busy server would starve them.

Three alternating runs on an idle machine of 32 cores, with 3 GB and the first 3 s of each job, show that a lack of cores is not the whole cause:

| | p99 at rest, ms | rebuild, MB/s | p99 | ageing, MB/s | p99 |
| --- | --- | --- | --- | --- | --- |
| old | 0.42 to 0.68 | 36, 39, 38 | 0.72, 0.89, 0.63 | 122, 122, 121 | 0.88, 0.91, 0.98 |
| new | 0.47 to 0.72 | 514, 476, 515 | 2.6, 2.3, 2.5 | 707, 628, 677 | 2.8, 3.3, 2.8 |

With no mail, 1 GB of large files was rebuilt at 740 MB/s.

## What delays mail

We traced the scheduler for one second of each job, on the idle machine. Over 20 processors were idle, but this kernel queues a thread that wakes behind one that runs.
Callers waited over 400 µs for a processor about 600 times behind ageing's threads, and 900 times behind a rebuild's, although those have a low priority and a long time slice.
No engine thread was among the seven largest entries. **So the delay is in the caller, and the pacer timed only commits.** We had also suspected locks, page faults and a drifting baseline, and needed none of them.

We made two changes. Threads that copy in bulk are [confined](../crates/io/host/src/bulk_processors.rs) to a quarter of the processors, and the library reports how long each fsync took.
Each row is one run with the fast pacer: 2.2 GB, `opt-level` 2, and the first 3 s of each job. The first and third were traced. The trial is in 4c62a994.

| | p99 at rest, ms | rebuild, MB/s | p99 | ageing, MB/s | p99 |
| --- | --- | --- | --- | --- | --- |
| neither | 0.40 | 572 | 2.5 | 638 | 2.9 |
| neither, and callers never yield | 0.54 | 484 | 1.2 | 668 | 1.4 |
| confined | 0.47 | 476 | 1.1 | 684 | 1.2 |
| confined, with all other threads and callers kept off those processors | 0.52 | 427 | 1.2 | 702 | 0.79 |
| fsyncs are reported | 0.56 | 40 | 0.72 | 178 | 1.2 |
| both | 0.43 | 62 | 0.69 | 418 | 1.8 |
| both | 0.78 | 42 | 0.55 | 567 | 1.4 |

Confinement cut those waits to about 80 and 20. The digest thread, which is not confined, then caused most of a rebuild's. No variant met both targets.
With both changes the fast pacer gained a rebuild little, and still let ageing raise the p99 above the old pacer's 0.9 ms. The p99 matters more, so we kept both changes and returned to the old pacer's rules.

## A yield is not a sleep

We traced again, with the rate fixed by `rebuild_floor_mb = 500`, and now told a thread that had just woken from one that had given up its processor. Nearly all of the callers' long waits were of the second kind.
A caller [yields as it polls](disk-tail.md). A thread that wakes preempts a copier, but nothing wakes one that has yielded, so it waits until the copier blocks or the next tick comes. That is why priorities had not helped.

Each row is one run of 3 s on the idle machine, with a release build whose affinities were set from outside. The p99 at rest was 0.31 to 0.38 ms. The waits are callers', of over 150 µs, in one second. The scripts are in b896b6df.

| | MB/s | p99, ms | waits behind the digest thread | behind other background threads |
| --- | --- | --- | --- | --- |
| as it was | 474 | 0.89 | 137 | 29 |
| all threads of low priority are confined | 476 | 0.98 | few | 26 |
| the same, not traced | 553 | 0.75 | | |
| so are those of normal priority, and callers and engine threads are kept off that quarter | 534 | **0.46** | few | few |

So the scheduler causes about four fifths of the delay. Locks, the allocator, TLB shootdowns, caches and the engine's own work together add about 0.1 ms, and we did not tell them apart.

| change | what it gained by itself |
| --- | --- |
| The digest thread moves to the bulk processors for each chunk that it imports. | About the second and third rows. Confining it for good would limit a burst. |
| A caller does not yield on a bulk processor, while its node has bulk work. | On 8 processors, callers had waited behind copiers for 280 ms of a second. In one trace afterwards no such wait was among the twelve largest entries, and in another they made 63 ms. It was not timed alone on 32. |
| A polling engine thread moves off those processors meanwhile. | On 8 processors, the waits of threads with its name behind the digest thread fell from 35 to 7 ms of a second. |

The p99 on those 8 processors was too noisy to compare. The library could move a caller off the quarter too, which is what the last row of the first table needs.
We did not build that: `sched_setaffinity` kills a service whose filter forbids it, and a process's affinity is its owner's to set.

## The rate that a rebuild deserves

No variant kept the p99 within 1.2 times, and neither did the floor of 32 MB/s, at which one node needs 36 days for 100 TB. So the strict rule bought little, at a real risk to data.

| option | verdict |
| --- | --- |
| A higher floor | It would hold whatever the harm, as on a link of 1 Gbit/s. |
| A larger factor | It would allow milliseconds where commits are slow already. |
| Allow 0.5 ms, up to 600 MB/s | Chosen. With a usual p99 of 2.5 ms or more, as between sites, that allows nothing new. Ageing keeps the strict rule. |

A rebuild doubles its rate four times a second, until it reaches that rate or does clear harm. A p99 that is too high costs a fifth of the rate, and halves it only if the p98 is too high as well.
[The figures](scale-figures.md#rebuilds-on-one-machine) have two quiet runs of all this together. On a busy host, at `opt-level` 2, a rebuild made 527 MB/s and raised the p99 from about 0.7 to 1.56 ms. On a much busier one it made 38 MB/s.

Still open:

- No job has been timed on disks, under a server's whole load, or beyond its first 5 s.
- The p99 rose by more than 0.5 ms. The pacer times only the fsync, and not the write or a caller's late start.
- A `rebalance` gets the same allowance, although no data is at risk.
- RocksDB's flushes and compactions are not confined.
- Reading a pack back is not paced, and the pacer can take that time for rest.
- Calls through the bare mount report no times.

## Resuming

| option | verdict |
| --- | --- |
| Keep the replacement in the map | A new format, and a write to etcd for every rebuild of a dead server |
| The primary tells its replicas | A primary that restarts and is elected again has forgotten it. |
| The new copy tells all members | Chosen. It is the only node whose disk knows what has arrived. |

The next primary's planner then waits 5 s in place of `repair_after_s`, and chooses that node. Each copy writes its own packs, so the new copy stays with its source, even when that is only a replica.
It waits for an absent source as long as that has been sending, and at most ten minutes. A planner waits for an absent new node for a tenth of the time invested.

We first kept an unfinished copy for 15 minutes, whatever happened. The random tests demand that a healed cluster frees such space within seconds, and failed for up to 3% of their seeds.
So a primary with three sound copies now says that it has no use for it.

On real nodes, the primary was reloaded after sending 162 of 428 MB. The rebuild went on 5 s later, and took 438 MB in all.

The source is remembered only in memory. A new node that restarts after the primary has changed asks the wrong copy, and gets all packs again.

## Reads that queue

A read that queued at a slow disk for 4 s gave `EIO` (S11). Promise 5 limits only the wait for what cannot be reached. So each completed read now restarts the time of those behind it.
A timer on the primary would have been simpler, but would also have prolonged the wait for a disk that hangs.

## 100,000 packs

[scale.md](scale-figures.md#a-node-with-100000-packs) has the figures. One was bad: with a dead disk the daemon used 27% of a core, in place of 5%, to search all packs for those that were unreachable.
It did so under a lock that digests need. The table is now indexed by disk, which made that 12%.

## The design's fault tests

Thirteen of its seventeen exist under their own names, or names that begin so, and `twelve_busy_disks_move_nothing` now does too.
The hung disk is `a_hung_disk_holds_up_no_fsync_and_no_reload`, and the storm is `a_site_that_returns_slowly…`. The last is `a_half_spliced_index_never_serves`.
