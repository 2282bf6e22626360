# Background work in the tail of a commit

> - **Problem.** Under `bench server` with journals on disk, runs of 5 s had a p99 of about 2 ms, and runs of 20 to 36 s up to 4.2. The scrub and the cleaner begin after about 10 s.
> - **Decision.** A busy store is scrubbed slowly. The cleaner's copies and the spare copies of tables are spread out.
> - **Result.** The scrub's requests fell from 990 to 130 a second. **No gain in the p99 was shown**: 1.91 and 2.13 ms became 2.85 and 1.64, in alternating runs. Of those four, only the run of 2.85 was being traced.

The scripts are in `trial/` at b482b2a9. Runs are on an idle machine with 32 processors and three nodes on its one disk, and measure 10 s after 9 s of warm-up.

## What the nodes send to the disk

This is from the block layer's tracepoints, for each second. The disk has one queue, so a request is charged from the end of the one before it.

| sender | requests | MB | ms of the disk | afterwards: requests / MB / ms |
| --- | ---: | ---: | ---: | --- |
| the journals' writes | 7,898 | 98 | 298 | 7,254 / 100 / 322 |
| cache flushes, of which about 40 are not the journals' | 7,430 | | 282 | 6,422 / 0 / 313 |
| writeback of segments, with the cleaner's copies | 398 | 103 | 44 | 380 / 99 / 49 |
| the scrub | 988 | 10 | 31 | **126 / 1 / 5** |
| inodes | 361 | 1 | 15 | 390 / 2 / 20 |
| trims | 62 | 30 | 9 | 157 / 78 / 19 |
| flushes and compactions of the index, and spare copies | 23 | 8 | 4 | 56 / 15 / 7 |

The traces lasted 8 and 6 s, on different hosts. Trims and compactions come in lumps, so their rows say little. Afterwards, trims were also 2 ms apart.

We had suspected checkpoints and compactions, and they are the smallest row. The scrub reads 2 MiB/s, but each blob is a direct read, and they came in clumps of about 40.

In single runs, the p99 was 2.65 ms as it was, and 2.11 with the scrub and the spare copies in small steps. With no trims either it was 1.74, and with **no trims, scrub or cleaning 1.22**. That is the bound for this page.

## The changes

Their p99s were not measured one by one, since runs differ by more than each could gain.

- **The scrub** reads 16 KB at a time. While the store digests faster than the scrub reads, it goes at an eighth of its rate. A pass still ends in 14 days, so a store of over 2.5 TB gains only the small steps.
- **The cleaner** moves 33 MB/s while that keeps up. It used to copy a segment's remains in about 0.1 s.
- **The cleaner judged the disk by its whole size.** With 27 of 252 GB available it cleaned as on a full disk, although the store had 1 GB. It now counts only the store and what is available.
  On that disk, writeback fell from 150 to 99 MB/s, with the slower cleaner.
- **A table's spare copy** was written and trimmed in one piece of some megabytes. Both now go in steps.

## What lost

**Reusing emptied segments** (c31798c4) should remove trims altogether. We blanked each file with `FALLOC_FL_ZERO_RANGE`, believing that this only marks its extents as unwritten.
It does, but this kernel also trims them, up to 56 MB in one request. Without blanking, erased mail would live on under a new segment's name, and a write that ends within
an uncached page would first read it. We did not build that.

**Trims 2 ms apart** (7c6c0f30), unless another segment waits. The same thread cleans, so it took 0.3 s longer for each segment, and none was ever waiting.
In [a burst](small-bursts.md) with 1 GB of live mail, the store grew to 5 GB in about 25 s.
Without those pauses it still got there, in about 30 s of large writes on 8 processors. So while segments fill faster than two a second, they are now freed with no pause at all.
It then took about 50 s, so **reclaiming still falls behind there**. We suspect that the cleaner, at nice 10, gets too little of saturated processors. It has not been measured on 32.

## A cleaner that is behind

We sampled the cleaner's thread in a burst of 144 MB/s on 8 processors, which it kept up with. It ran for 9% of the time, waited for a processor for 22%, and for the writer's lock for 8%.
Even when behind, it slept after each step for as long as that had taken, waits included. So by extrapolation it could follow about 190 MB/s, and we had seen it lose at 274.
We had guessed at the search of 14,000 dead owners for each segment, but those seeks were minor in a profile.

A cleaner that is behind now empties a segment that is at least half garbage in steps of 4 MB, without pauses. On 32 processors of a busy host, a burst of 179 MB/s with 1 GB of live mail then held the segments at 1.5 to 1.8 GB for 32 s.
That shows no gain, since the old cleaner might have followed that rate too. Writes of 256 KB go faster. These are single runs of them on 8 processors, and their rates differ:

| cleaner | MB/s | garbage over live data, every 8 s |
| --- | --- | --- |
| old, in a release build | 317 | 0.7, 1.0, 1.5 |
| new, at `opt-level` 2 | 271 | 0.5, 0.6, 0.8, 0.6, 0.6, 0.8, 0.7, 0.8 |

The new one was busy for about 70% of the time, mostly waiting for a processor. So on those processors it would probably fall behind at about 400 MB/s.
