# The worst second of a long run

**Problem.** In a run of four minutes at 1,667 deliveries a second, the p99 was 1.4 times the floor's, but the
p99 of the worst second was 39 ms.
**Causes.** There were two. The virtual disk itself stalls now and then, and the floor had not been run for
long enough to show that. And freeing a large file makes every journal flush wait for the disk to trim it.
**Decision.** Run the floor for as long as the load, and free segments and index tables 512 KiB at a time.

## The floor has bad seconds too

The first guess was a pause in the daemon, such as a table that grows or a RocksDB mutex. To test it, a
temporary patch logged every turn of the engine thread and every journal flush that took more than 2 ms,
with each checkpoint, cleaning and deletion. The load was `emberfs bench aged`.

On two 8-core virtual machines, one ran emberfs and the other only `emberfs bench floor`, for four minutes.

| | the two worst seconds, p99 | time between them |
| --- | --- | --- |
| emberfs | 87 and 84 ms | 120 s |
| the floor | 39 and 34 ms | 121 s |

In those seconds all three daemons' flushes took 15 to 30 ms at the same moments, and the block trace showed
no large request of ours. The floor has no file system, no RocksDB and no deletions. So these stalls belong
to the machine. On a 32-core machine the floor's worst second in 130 s was 7.8 ms, nine times its own p99.
A target of "no second over five times the floor's p99" is therefore one that the floor misses.

## Trims

The same patch on the idle 32-core machine, with 150,000 mailboxes for 250 s, showed what is ours. The
engine thread was not the cause: on the three nodes together, 34 turns took over 2 ms, against 1,932 flushes.

| during | seconds of the run, over three nodes | flushes over 2 ms |
| --- | --- | --- |
| deleting a segment, 4 MiB at a time | 12.7 | 606 |
| a checkpoint | 5.7 | 399 |
| cleaning a segment | 112.8 | 332 |

Cleaning was the suspect, and is harmless. Deleting is not. The disk is mounted with `discard`, and serves one
request at a time, so each step of 4 MiB held up all three journals for about 2 ms. The seconds in which
a segment was deleted had a p99 of 3 to 6 ms, and the others about 2 ms. There were also flushes of 6 to 7 ms,
at the same instant on all nodes. The block trace on the smaller machine showed single trims of 12 MB at such
intervals, which is the size of the index there: RocksDB deletes the inputs of a compaction whole. Those
tables grow to 32 MB in a larger store.

| option | |
| --- | --- |
| Tell operators not to mount with `discard` | Good advice, but many cloud images do, and a periodic `fstrim` only gathers the stalls. |
| Reuse segment files, as PostgreSQL does its log | No trims at all for segments, but nothing for the index, and it would hold room that a full disk needs. Not built. |
| RocksDB's `SstFileManager` | It can truncate in steps, but its C interface does not expose the step, which is 64 MB. |
| **Hold the tables open, and shrink every deleted file in steps of 512 KiB** | Chosen: `rocks/src/freeing.rs`. While space is tight, files are freed at once. |

## After the shards

A run of ten minutes with 750,000 mailboxes, on the first version of the shards, had a p99 of 5 to 13 ms in most seconds.
We suspected the cleaner again, and switched parts of the housekeeping off for 20 s each, within one run on an idle
machine. By then [the callers' polling](engine-time.md) had been fixed, and normal load stayed on one thread.

| | the fsync's p99 in the median second, ms | in the worst second | MB/s trimmed |
| --- | --- | --- | --- |
| the first 40 s, while the cleaner works off the ageing | 2.1; 1.8 | 3.9; 2.7 | 258; 274 |
| afterwards | 1.3 | 2.4 | 56 |
| nothing is freed | 1.2 | 2.4 | 0 |
| nothing is freed or cleaned | 1.1 | 1.6 | 0 |
| the cleaner is paced to 17 MB/s | 1.6 | 2.6 | 77 |
| files are freed in steps of 128 KiB; of 4 MiB | 1.4; 1.4 | 2.2; 2.1 | 54; 93 |
| files are freed at once | 1.5 | 5.3 | 42 |

So the long tail was gone, and housekeeping costs about a fifth of the p99. No setting beat the present one, and we changed nothing.
[performance.md](../docs/performance.md) has the present run on an aged store.
