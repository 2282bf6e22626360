# Checkpoints in the tail of a commit

> - **Problem.** Under a server's load on disk, most seconds had a p99 of 1.1 to 1.3 ms, and about one in three had 2.5 to 5. Runs of 5 s gave anything from 1.3 to 5.2, so we suspected a regression.
> - **Decision.** A checkpoint spreads its writes out: the segments' backlog, the index's new table, and that table's spare copy.
> - **Result.** The p99 during checkpoints fell from 6.4 and 7.9 ms to 2.4 and 2.8. Over whole runs it fell from 1.66 and 2.27 to 1.63 and 1.81.

All runs had three nodes on an idle virtual machine with 32 processors and one disk. The trials and their script are in 5b6c6351.

## There was no regression

In alternating runs of 10 s, ff418afa had a p99 of 3.05, 1.31 and 1.32 ms, and 7ee82d75 had 1.87, 1.33 and 1.42. A run of 5 s has only two checkpoints, and one stall of 15 ms decides its p99.

## What the slow calls meet

[We had ruled checkpoints out](background-io.md), because they take under 1% of the disk's time. That was the wrong measure, since the p99 is also 1%.
This time we matched each call's start with a trace of the block layer, in five runs of 20 s on a quiet host.

| on the disk within a millisecond of the call's start | of all calls | of the slowest 1% |
| --- | --- | --- |
| writeback of segments | 34 to 39% | 26 to 39% |
| a large message in a journal | 13 to 16% | 22 to 34% |
| a trim | 3 to 8% | 4 to 22% |
| a checkpoint's new table | 0.7 to 1.2% | 5 to 13% |

A checkpoint comes every two or three seconds. It sent the last 100 ms of segments, the table and its copy with few pauses, on all three nodes at once.

## The options

Each cell has two traced runs of 20 s at `opt-level = 2`, in shuffled order. Figures are p99s in µs. A call is *during* a checkpoint if it began within about 5 ms of one of its requests.

| | all calls | during checkpoints | the share of calls that are |
| --- | --- | --- | --- |
| as it was | 1,664; 2,267 | 6,401; 7,898 | 3%; 3% |
| the nodes' checkpoints are 300 ms apart | 2,605; 2,326 | 5,765; 6,029 | 7%; 6% |
| **paced: pauses of 3 ms, RocksDB's rate limiter, and its flushing thread at nice 5** | 1,627; 1,807 | 2,404; 2,824 | 9%; 6% |
| paced, with direct writes of tables | 1,879; 2,033 | 3,382; 3,664 | 9%; 9% |
| paced, apart, and with trims at a quarter of the rate | 1,642; 1,514 | 1,933; 1,983 | 18%; 18% |
| that, with no cleaning below 4 GB of garbage | 1,484; 1,936 | 2,086; 2,683 | 12%; 13% |

The three parts of the pacing were not measured one by one. Calls that met no checkpoint, compaction or trim had a p99 of 1,350 to 1,710, which is the bound for this page.

- We expected most from keeping the nodes apart. It gained nothing here, since one node's clump stalls the disk for all three. In a fleet, nodes have different volumes and are apart anyway.
- Slower trims removed about 10 of a run's 620 slowest calls, on average. They also [hold up the cleaner](background-io.md#what-lost).
- Putting the cleaning off would help only a store as small as a benchmark's.

## What it costs

The pauses add at most 60 ms to a backlog, and a burst's backlog gets none. The limiter starts at 60 MiB/s, and RocksDB raises it by a twentieth every 200 ms while it is all used.
In one pair of runs, a burst of large writes, the Maildir mix and a fill with two million files were all faster with the pacing. But the host was busier without it, so that shows only that nothing collapses.

## Keeping background threads off the callers' processors

A fifth of the slow calls start late, and [a caller that yields is not woken](rebuilds.md#a-yield-is-not-a-sleep). So we set affinities from outside, on 7ee82d75, with six of the 32 processors for background threads.
These are the p99s of those runs of 8 s from which the host took under 0.2 s of processor time. It disturbed the other 15 runs, which had 0.5 to 120 ms.

| | on disk | on tmpfs |
| --- | --- | --- |
| as it is | 1,884 | no quiet run; 420 to 560 in earlier series |
| background threads are confined | 1,677; 1,956 | 361 |
| and the nodes' other threads keep off those six | 1,996; 1,447 | 445 |
| and so do the callers | 1,054 | 357 |

Only the last row clearly differs on disk, in one run, and a caller's affinity is not ours to set. Confining the digest thread for good would also limit a burst. We built none of them.
