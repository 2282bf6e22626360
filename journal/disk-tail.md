# The tail of a commit on disk

> - **Problem.** Under a server's load, write + fsync had a p99 of 3.0 to 4.1 ms on disk, where ext4 has 1.5. A lone writer's had risen from about 0.9 ms to 1.4 since release 0.3.
> - **Decision.** Callers poll through the flush and yield, while processors are spare. Send workers and background threads give way sooner. Large messages and writeback reach the disk in even steps.
> - **Result.** With the engine's [other gains](engine-accounts.md), 1.8 to 2.6 ms on disk, 0.52 to 0.59 on tmpfs, and 0.96 to 1.02 for a lone writer. The target of 0.7 of ext4 is missed.

All figures are from idle virtual machines with 32 processors, at `opt-level = 2`, in µs. A cell has one figure for each run, and `a / b` is p50 / p99.
The trials and their scripts, in `trial/`, are in a981ccb4 (the model), 9aa20db9 (separate runs), de86a485 (stages and the disk's time) and d9477a89 (busy cores).

## The roofline

A C program kept three journals on the one disk, with group commit, 3,500 records a second, and no network or engine. A first run, on a busy host, had p99s of up to 28 ms.

| a commit on two of three | second run | third run |
| --- | --- | --- |
| small records only | 376 / 1,073 | 221 / 452 |
| with large messages, and writeback in steps of 256 KB | 382 / 1,303 | 342 / 995 |
| small only, and a yielding thread keeps the disk's interrupt processor awake | 280 / 658 | 253 / 490 |
| that thread does not yield | 279 / 4,293 | 239 / 3,326 |
| it yields, and two flushes are in flight | 288 / 567 | 220 / 440 |
| it yields, and writes run ahead of a separate `fdatasync` | 366 / 693 | 309 / 661 |

**So the disk alone takes 1.0 to 1.3 ms at p99, and the target is 1.05 for the whole call.** The virtual disk has one queue and no FUA. Under the real load it was busy for three quarters of the time: 60% with three
journals' writes and flushes, 5% with writeback, 4% with inodes, 3% with the scrub, and 1% with trims. A node with a disk of its own has a third of the flushes.

Other ways to flush were tried in the same model (284e4aec), with large messages and writeback. Only the first of six runs had a quiet host.

| | p50 / p99 |
| --- | --- |
| as the nodes do it | 209 / 937 |
| two flushes in flight | 235 / 960 |
| all three flush in lockstep: after two have ended; after all three | 241 / 880; 275 / 1,081 |
| the third copy flushes only every 2 ms; that, in lockstep | 217 / 814; 225 / 649 |
| no writeback | 227 / 476 |
| **one node, with the disk to itself** | **132 / 353** |

We did not build the late third copy. It gains only where copies share a disk, and on real servers it would give up the choice of the faster two of three.
Six more runs varied the writeback: steps of 32 to 256 KB, direct writes, and segments that are used again. None won in every run, and one variant's p99 ranged from 0.66 to 3.4 ms between runs.

## Where a commit's time goes

Separate runs of 3 s differed by more than any option did. So each node switched between options every 70 ms, in shuffled order, and stamped every append and flush. These are means, from the first of three runs, with callers that sleep.

| stage | calls near the median | calls near the p99 |
| --- | ---: | ---: |
| the caller starts late | 75 | 121 |
| until the primary's journal has the record | 78 | 128 |
| until the deciding copy's has it | 64 | 105 |
| waiting for the flush before | 143 | 523 |
| its own flush | 278 | 734 |
| until the caller runs again | 148 | 354 |

A large message was entering during 2% of the ordinary calls, and 49% of the slow ones.

A trace of the scheduler showed the rest. This kernel packs threads that wake onto few processors. With twenty idle, callers spent 0.2 s of each second in waits of over 300 µs: behind callers that
polled without yielding, behind send workers that polled for 500 µs at nice -10, and behind the digest and warming threads. Nice 10 does not help, since a running thread keeps its time slice.

## What each change gained

| change | load | before | after |
| --- | --- | --- | --- |
| **callers poll through the flush, and yield** | lone writer | 684 / 1,353; 640 / 1,419; 663 / 1,441 | 600 / 1,151; 522 / 1,109; 541 / 1,148 |
| the same, against sleeping at once | server, disk | 785 / 2,009; 674 / 1,693; 797 / 2,564 | 678 / 2,053; 590 / 1,915; 671 / 2,280 |
| **send workers poll for 50 µs** | server, tmpfs, p99 | 857; 5,245; 5,124 | 714; 1,011; 773 |
| **a time slice of 30 ms for background threads** (separate runs) | server, disk, p99 | 2,449; 2,183; 2,080 | 1,960; 1,880; 2,181 |
| **writeback is spread out** | server, disk, p90 | 916; 1,012; 987; 1,786 | 851; 877; 921; 1,354 |
| **a large message enters a share for each commit** | server, disk, p90 | 916; 1,012; 987; 1,354 | 871; 854; 1,025; 1,168 |

The last two give the p90, because their p99s were noise: in three runs another option had put writeback off until the checkpoint, and two more runs had a busy host. The first three paused 5 ms after each step of writeback.
The trial of time slices also covered RocksDB's flushing thread, which the code that we kept does not.

Polling callers cost up to two cores at this load. So they yield only while a quarter of the node's processors' time was idle in the last 200 ms. Otherwise they [never yield](never-yielding.md).
A large message now takes one commit for each 64 KB, or at worst 31 MB/s. Past 2 MB it is a stream, and enters as before.

## What lost

- **A flusher of its own, at real-time priority.** It added 45 to 100 µs to the median, for no clear gain at p99.
- **`SCHED_IDLE` for background threads.** No better than a long slice on an idle machine. With every core busy, the p99 was 0.7 to 2.6 s.
- **Callers that never poll.** They added 130 µs to the median on tmpfs.
- **Shares of 24 KB, and writeback in steps of 64 KB.** No gain beyond the changes above.
- **Keeping our threads off the disk's interrupt processor, or having every engine thread yield during a flush.** The model's fourth row made this our first guess. The real nodes seldom poll there, and neither gained.
  Polling *on* that processor took 20 µs off a flush, which does not pay for finding it.

## With every core busy

Beside a loop at nice 19 on each core, on tmpfs, in separate runs of 2 s. The second row is kept.

| p99, ms | from when the call was due | from when it began |
| --- | --- | --- |
| as it is | 50; 3.5; 6.9 | 4.3; 1.3; 3.6 |
| the first engine thread at nice -10, like the others | 3.6; 3.8; 4.3 | 1.6; 1.2; 1.8 |
| all engine and completion threads at nice -20 | 6.2; 4.0; 5.1 | 1.7; 1.1; 1.4 |
| callers have a time slice of 100 µs | 3.8; 117; 2.2 | 3.0; 12; 1.6 |

Most of the second row's wait is before the call begins, where the caller's own timer waits for a loop's time slice. The flusher shares that thread's processor on disk, so it has the same priority.
Release builds then gave these p99s, from when the call was due (36bca77a).

| | normal priority | nice -10 |
| --- | --- | --- |
| 1,667 deliveries a second on tmpfs, every core busy | 2,744; 4,045; 2,605 | 1,695; 2,609; 2,090 |
| a lone writer on disk | 1,062; 1,202; 1,191 | 1,053; 1,184; 1,269 |
| the server's load on disk | 1,383; 1,719; 1,772 | 1,227; 1,756; 1,382 |

## Engine threads

With release builds, two engine threads in place of four took the primary from 4.2 cores to 2.2. The p99 on tmpfs rose from 522, 587, 541 to 857, 567, 684. On disk it was 2,425, 1,600, 1,931 against 1,782, 2,644, 2,238.
The p99 is the number, so four remain the default.

## Open questions

- Spare processors are judged without regard to a cgroup's quota, or to the caller's own affinity.
- A yielding caller also polls while a size is being raised, when the invalidator may want its processor.
- A stream now leaves about 100 ms of its data for the checkpoint to write. A long burst on disk has not been measured since.
