# A burst of small deliveries

> - **Problem.** One node should take 400 MB/s of 1 to 8 KB for a minute, while mail beside it keeps a p99 under 1 ms and a worst second under 5.
> - **Cause.** It is not the digest thread. Most of a delivery's time goes on waking its caller and the replicas.
> - **Decision.** No variant of polling or waking is kept. [The second round](#second-round) logs appends, moves the heap's purge off the engine threads, and covers less. **The targets for the rate and the p99 are still missed.**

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

## Second round

A run of a minute had given 274 MB/s, a p99 of 5.1 ms and a worst second of 41, where runs of 3 s had given 350 and 1.6. **We expected something to grow with time, and that was mostly wrong.**
The release build has a worst second of 6 to 11 ms from its first second on. The short runs were of a slower build. We did not meet the 41 ms again, in runs of up to 30 s on 32 processors.

**Callers queued for processors, while others were idle.** The nodes' polling threads took 17 of the 32. Linux searches less for an idle processor as a machine fills, which we take to be the cause.

| release 7ee82d75, one run of 15 to 25 s each | MB/s | mail's p99; worst second, ms | idle cores | callers that wait to run |
| --- | --- | --- | --- | --- |
| as it was | 251 | 5.1; 11.8 | 6.0 | 10.6 |
| four engine threads | 244 | 2.5; 3.3 | 10.9 | 3.6 |
| as it was, once the machine's memory had all been touched | 360 | 5.6; 11.3 | 4.7 | 11.5 |

The host took two or three cores during the first two rows. The last row suggests what else had cost the rate. The host faults a guest's memory in on first use, and a store on tmpfs that grows pays for that. In a fresh machine the digest threads were full at 170 MB/s.

**The allocator stopped an engine thread every four seconds.** mimalloc purges the whole heap on whichever thread comes by. A trace of 2.5 s on eight cores showed one purge on each node, of 381 to 617 calls of `madvise`.
Two were on engine threads, and took 13 and 17 ms under the trace. A thread of its own now purges, and in a trace of 4.3 s no other thread of a daemon did. Never purging gave 301 MB/s and a worst second of 2.8 ms, against 287 and 3.3, which bounds the gain.

**[Logged appends](logged-appends.md)** halve the wakes. These are single runs of 4 s at opt-level 2, so their rates cannot be compared with a release build's. The switches are in 95fce873 and 8612a075.

| appends are logged | MB/s | mail's p50 / p99; worst second, µs |
| --- | --- | --- |
| and nothing else | 285 | 697 / 1,519; 2,277 |
| many callers never poll | 294 | 682 / 1,490; 1,761 |
| that, but light callers poll | 278 | 559 / 2,082; 3,178 |
| that, with no send workers or completion threads | 305 | 532 / 1,760; 2,245 |
| light callers poll, no send workers, and idle engine threads yield | 285 | 550 / 1,806; 2,933 |
| light callers poll, no send workers, and replicas spread to more threads | 251 | 582 / 3,320; 5,505 |
| many callers never poll, no completion threads, and the two changes below | 339 | 657 / 1,351; 2,359 |

Only two callers now wait to run, on average. We kept none of the switches for polling and waking: each gained under a tenth, and we did not measure them under Dovecot.

- **The third copy trails again.** Only held writes had counted as bulk, so logging had undone [that saving](many-volumes-cost.md#second-round). Its one run by itself gave 255 MB/s on a busy host, and shows nothing.
- **Nobody covers for a thread that has one shard.** An idle thread could only take that shard as its turn ended. The host spoiled the runs of this change alone on 32 processors. With one volume and 20 heavy writers on eight,
  in four alternating pairs, the primary's engine threads fell from 1.9 cores to 1.0. The rate went from 75, 107, 69 and 51 MB/s to 100, 79, 108 and 62, and mail's p99 from 3.2, 2.6, 3.2 and 4.5 ms to 2.0, 2.5, 2.4 and 3.5.
  With journals on a shared disk, seven pairs averaged 11,700 and 12,100 appends a second.

**Suspects that were cleared.** Eight threads can append and flush 317,000 records a second through the journal's lock, which is four times the need. BBR paces a loopback link at over 300 Gbit/s, and Reno gave the same rate.

## What is left

A delivery still takes 500 µs, even for a caller that polls, and so light mail does queue behind the burst. It shares its shard's turns with five heavy writers. We have no sound profile of nine busy engine threads.
Two known costs remain in each turn: refreshing permits, and two system calls for each write by root.

## The hot file

300 processes appended to one file from three nodes, on 8 processors and tmpfs, in alternating runs of release builds. Release 0.3 made 36,700, 33,400 and 32,700 appends a second.
The build from before this page's work made 51,200, 43,000 and 39,700.
