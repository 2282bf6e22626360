# A burst of small deliveries

> - **Problem.** One node should take 400 MB/s of 1 to 8 KB for a minute, while mail beside it keeps a p99 under 1 ms and a worst second under 5.
> - **Cause.** It is not the digest thread. Most of a delivery's time goes on waking its caller and the replicas.
> - **Decision.** No variant of polling or waking is kept. **The target is missed**: 308, 367 and 354 MB/s, with a p99 of 2.0, 1.6 and 1.5 ms, in runs of 3 s. The one run of a minute was stopped, because [its store grew](background-io.md#what-lost).

The first variants and the scripts are in b482b2a9. Runs are on an idle virtual machine with 32 processors, at `opt-level = 2`, with three nodes and everything on tmpfs.
Forty heavy processes append and fsync in 32 volumes, beside 1,667 light deliveries a second. With `--burst-live 1000` they expunge what is over 1 GB old.
That is four times the journal, so every byte is still digested and checkpointed. The light mail stays, so the cleaner must copy 2% of every segment.

## The roofline

400 MB/s is 87,000 deliveries a second. Forty writers reach that only if each delivery takes at most 460 µs.

| for each delivery | |
| --- | --- |
| digestion, on each node | 6 to 10 µs, so one thread could take 450 to 700 MB/s |
| the primary's copies, encryption and checksums | 8% of its engine threads' time, or about 5 µs |
| the primary's system calls | 2.1 wakes of callers, 0.7 sends, 1.3 receives and 1.1 `ioctl`s: half of that time |
| all of the primary's engine threads | 70 µs with three or four threads, and 130 µs with nine |

The shares are from a profile on 8 processors. So the bytes need under half a core. An append waits for its offset and then for its fsync, and [a crowd sleeps at once](never-yielding.md), so each delivery is woken twice.
We had expected RocksDB to matter, but its threads used 2% of a core. The digest thread's largest cost by far is the kernel's clearing of new pages.

## Variants in which callers sleep

Single runs of 4 s. The host was busy during the runs without any variant, so these have no baseline.

| | MB/s | mail's p50 / p99, µs |
| --- | --- | --- |
| idle engine threads yield, and wake and send by themselves | 264; 290 | 952 / 1,905; 884 / 1,743 |
| they sleep after 40 µs, and wake and send by themselves | 308; 298 | 872 / 1,668; 913 / 1,820 |
| four engine threads | 259 | 1,017 / 2,300 |
| every polling thread yields, at normal priority | 344 | 764 / 1,605 |
| idle engine threads yield, and completion threads have short time slices | 354 | 744 / 1,665 |

In a trace of the second row, light callers waited for a processor for over 300 µs in under 1% of their wake-ups. So the median is the trouble, and not the scheduler's tail.

## Variants in which callers poll

These are in 8c26c683. Runs of 3 s.

| | MB/s | mail's p99, ms |
| --- | --- | --- |
| as it is | 308; 367; 354 | 2.0; 1.6; 1.5 |
| idle engine threads yield | 314; 357; 343 | 2.1; 1.4; 1.5 |
| that, with eight completion threads | 279 | 2.3 |
| that, and callers poll for 100 µs | 291 | 2.0 |
| that, and callers poll and yield for 300 µs; for 1.5 ms | 335; 378 | 7.8; 9.8 |
| the last, and completion threads and send workers yield too | 389 | 5.0 |
| only callers yield, for 1.5 ms | 289 | 139 |

We expected polling callers to meet both targets. They raise the rate, but fill every processor, and the light mail pays.

## What is left

Log appends, as writes at an offset are logged. That would halve the wakes and the calls that wait. It has not been tried.

## The hot file

300 processes appended to one file from three nodes, on 8 processors and tmpfs, in alternating runs of release builds. Release 0.3 made 36,700, 33,400 and 32,700 appends a second.
The build from before this page's work made 51,200, 43,000 and 39,700.
