# Background threads in the tail of a commit

> - **Problem.** On a large store the p99 of write + fsync rose to 2 or 3 ms with no disk involved, whenever the index was being compacted or a backup ran. We had [suspected the scheduler](checks/large-server.md#compactions), and not traced it.
> - **Options.** Change RocksDB's layout. Confine background threads to a quarter of the processors. Have callers stop yielding. Have background threads yield back.
> - **Decision.** They yield back, every 40 µs, while callers yield. It needs no affinity, so it also suits a small machine.

All figures are from a virtual machine with 32 processors, at `opt-level = 2`, with three nodes, one of them under a server's load, and with journals and stores on tmpfs. Times are in µs.

## Where the slowest 1% goes

We matched each slow call with a trace of the scheduler, and charged each wait of over 100 µs to the thread that had the processor. The host was somewhat busy.

| store | p99 | mean of the slowest 1% | the caller had yielded, to | the node's own threads waited |
| --- | --- | --- | --- | --- |
| new | 820 | 1,942 | warming 455, the index's flush 139, digestion 68, compaction 43 | 57 |
| 3 million files | 2,952 | 5,235 | **compaction 1,653**, the cleaner 996, warming 644, an engine thread 533 | 51 |
| the same, beside full backups | 1,637 | 4,574 | **the backup 2,012**, its command 576, warming 562, compaction 365, the cleaner 236 | 136 |

**RocksDB's layout is not the limit.** The engine threads hardly waited, for a lock or anything else. A caller yields as it polls, and [nothing wakes a thread that has yielded](rebuilds.md#a-yield-is-not-a-sleep).
So one compaction that shares its processor keeps it for a whole tick. We had expected the block cache, which compactions fill, and did not find it in the trace.

The first row pointed to the fix. Digestion ran six times as long as warming, and cost callers a seventh as much. It was the only thread that already yielded between small steps.

## The options

Variants alternated every 150 ms, at 70% of the load, on 500,000 files. Each cell is p50 / p90 / p99, from one run of about 15 s. Another run had a busy host, and every p99 in it was over 20 ms.

| | beside compactions and the cleaner | also beside full backups |
| --- | --- | --- |
| as it was | 320 / 591 / 1,966 | 287 / 558 / 1,831 |
| **compaction, warming and the cleaner yield back** | 318 / 564 / **1,132** | 286 / 523 / 1,385 |
| that, and all but digestion are confined | 318 / 601 / 1,785 | 285 / 503 / 1,477 |
| all are confined, and callers never yield there | 312 / 552 / 1,331 | 278 / 493 / 1,101 |
| that, and callers hardly poll there | 319 / 610 / 1,721 | 277 / 550 / 8,619 |

Confinement was no better on the whole, would take a quarter of the processors for good, and would limit a burst. Callers that do not yield for their first 200 µs had a p90 that was 25% worse, since others wake behind them.

What we kept also yields in every read of a snapshot, which covers backups, exports, scrubs and `fsck`, and while it copies or frees a table. A compaction yields through a compaction filter that keeps every row.
On a machine with no spare processor callers do not yield, so only digestion does, as before.

## What we kept, on a quiet host

These variants alternated every 120 ms, at 70% of the load, on 400,000 files. In the traced run, compactions used 0.94 cores. The waits are callers', of over 100 µs each, behind background threads.

| | waits, in ms a second | of which behind compaction; digestion | p99, traced for 9 s | p99, in the next 20 s |
| --- | --- | --- | --- | --- |
| as it was | 310 | 144; 72 | 1,487 | 996 |
| background threads yield back | 127 | 6; 87 | 1,142 | 781 |
| **so does digestion, for each row and around each batch** | **58** | 4; 31 | **918** | 787 |
| and it writes 32 KB at a time, not 128 | 54 | 6; 38 | 975 | 775 |

An earlier run had 269 ms and 108 for the first two rows. Its p99s were 992 and 1,183 without backups, which is the wrong way round, and 1,411 and 997 beside them. So single p99s are noisy, and the waits are the firmer figure.
The sweep of `/proc` for inotify watches cost callers 26 ms a second, and now yields too. That was not measured again.

We aimed for 1.3 times a quiet store's p99. With compactions at 0.94 cores it was 1.2 times that of the calmer 20 s, where it had been 1.5. But those were not free of background work, so **the target is not shown to be met**.

## On disk

With journals and stores on the one disk, and 70% of the load, the p99 was 1,937 as it was and 1,610 with background threads that yield back. Writeback in steps of 64 KB gave 1,715, and was dropped.
A trace of the block layer charged the slowest 1%, whose mean was 4,058, like this. The disk was busy for two thirds of the time, nearly all of it with the three journals.

| the caller started late | flushes of the disk's cache | the journals' writes | inodes | the index's flush | writeback |
| --- | --- | --- | --- | --- | --- |
| 1,981 | 840 | 593 | 117 | 83 | 66 |

So background writes are under a tenth of the disk's part. That trace lasted 6 s, and met no trim and no compaction. Without a journal of its own, ext4 also writes the journal's inode in about one flush of eight.

## What is left

- The index's flush calls no code of ours, so it does not yield. Nor do a backup's compression and encryption.
- **A caller can still yield to any other program.** With every background thread confined, the slowest 1% beside backups were waits behind the `emberfs backup run` command.
- Ageing and rebuilds were not traced again, and no run had 50 million files, or a release build.
