# Z1. A replica of a large volume kept falling out of sync

Found by [the check of the promises](../checks/promise-check-10.md).

## How it showed

Case Z1 wants `status` to be content for 10 s on end, with 600,000 files, a journal of 16 MB and 60 MB/s of mail. On a busy machine it was not.

## Cause

The catch-up is not at fault. We traced the case on six cores, with the programs of 20302243. The replica had caught up after 0.6 s.
The later unhealthy samples said that a journal was nearly full, and three of the four were of the primary. While the files were made, and no node had been away, two nodes called their tmpfs very slow.

Such a journal lasts about 150 ms from the start of a checkpoint, and two things that serve the tail latency took that time:

- Engine threads poll at nice -10, and digestion and RocksDB run at nice 5. Three pollers held three of the six cores while their writers waited for digestion. We saw runnable digest threads get under 2% of a core, when another cluster shared those cores.
- A checkpoint leaves pauses for the journal's flushes, of up to 60 ms for the segments and as much for each spare of a table. A large index has more of those to write. This one is from reading.

## Fix

Beyond half of the journal, where writers are slowed anyway, the engine threads stop polling for 2 s. Beyond three eighths, checkpoints leave no pauses. The two were not measured apart.

| six cores of a busy machine, one run each | unhealthy samples after the catch-up | mail, of 60 MB/s |
| --- | --- | --- |
| 600,000 files, before | 5 in 28 s, and never 10 s without one | not recorded |
| 600,000 files, after | none, so the case passed | 49 |
| 120,000 files, before | 1 in 15 s | 52 |
| 120,000 files, after | none in 15 s | 60 |

## Cost

In a burst that fills the journal, calls pay for waking a thread, and a flush can queue behind a checkpoint. Making 120,000 files took 21 s against 18, in one run each.

## Limits

With too few processors for the load, a node can still call its disk slow. It did so once after the fix, while the 600,000 files were made. That step took 175 s on those cores, so the passing run had a longer limit for its set-up than the case has.

## Test

Case Z1, which is `timed`. The reported case passes unchanged on 1da62544 with 32 cores: the replica was in sync after 0.2 s. `a_thread_leaves_its_core_to_digestion_while_that_is_behind` and `an_urgent_checkpoint_leaves_its_backlog_to_the_sync` test the two parts.
