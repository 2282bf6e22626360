# Three throttles, or one fair queue

> - **Problem.** Three mechanisms hold writers back, and they overlap: admission control for heavy
>   writers, a throttle for hot files, and pacing as the journal fills.
> - **Options.** Keep the three, or replace them with one fair queue per writer.
> - **Decision.** Keep the three. The fair queue was as good beside large writes, but beside 300
>   processes on one file, mail's p99 was 47 ms where it is 2.6 ms.

## The two designs

| mechanism | what it holds | when |
| --- | --- | --- |
| `admission.rs` | a heavy process's write, before the engine | the process writes over 2 MB/s |
| `primary/hot_files.rs` | all but five writes to one file, for each commit | other files are being written |
| `primary/pacing.rs` | the answer to a write | the journal is over half full |

The alternative was self-clocked fair queueing at the primary, in one file of 189 lines. Each write costs its writer its bytes and
16 KB. A writer that uses less than its share passes the queue. Beside such writers, 128 KB of cost may be uncommitted, or else the queue is served at
500 MB/s. That rate falls as the journal fills. Large writes enter in fragments, as they do now.

It is kept as a patch against 354437a: `git show 357c726:journal/fair-queue.patch`. We did not run the tests or the simulator on it.

## Results

Three nodes on one idle machine of 32 cores, through the library, in three alternating runs of 20 s. Mail arrives 1,667 times a second.
The large writes have journals on tmpfs, and the hot file has them on disk. Both builds have one engine thread, since they predate shards.

    scripts/compare burst,base=none burst,burst-kb=1024,base=none delivery,beside=hot,base=none

| beside the mail | | three throttles | fair queue |
| --- | --- | --- | --- |
| 400 MB/s in writes of 64 KB | mail's p99, ms | 5.1; 0.8; 1.8 | 2.0; 0.9; 0.9 |
| | its worst second, ms | 10.4; 2.5; 3.8 | 7.6; 1.7; 1.4 |
| | MB/s reached | 307; 398; 400 | 392; 403; 402 |
| 400 MB/s in writes of 1 MB | mail's p99, ms | 12.4; 1.3; 1.1 | 2.3; 1.1; 1.4 |
| | its worst second, ms | 38.0; 5.0; 2.5 | 4.5; 2.0; 2.5 |
| | MB/s reached | 366; 401; 393 | 363; 398; 401 |
| 64 KB, with digestion held to 200 MiB/s (6 s) | mail's p99, ms | 0.67; 0.93; 0.63 | 0.68; 0.67; 0.59 |
| | MB/s reached | 172; 170; 169 | 167; 167; 169 |
| 300 processes that append to one file | mail's median, ms | **1.2; 1.3; 1.2** | **22.9; 21.4; 21.0** |
| | mail's p99, ms | **2.4; 3.8; 2.6** | **48; 47; 44** |
| | appends a second | 24,000; 19,700; 21,300 | 16,000; 15,300; 15,400 |
| nothing (journals on disk, 3 s) | mail's p99, ms | 1.3; 1.3; 1.3 | 1.3; 1.5; 1.3 |

Mail held its rate in every run of both. The first run of each design was the worst beside large writes, and we do not know why.
The fair queue's worst seconds are lower there, but the ranges overlap.

## Why it lost

We expected mail to pass the queue, because a mailbox process writes so little. But a queue that is fair to processes gives 300 processes 300
shares. At 15,400 appends a second each of them gets 51 a second, or 830 KB of cost. A mailbox process makes 42 larger writes a second, which cost
about 860 KB. So mail needs its whole share, and waits for a full round of the others, which is 20 ms. That is the median that we measured.

Serving the queue faster would raise the share, but the point of the queue is to keep those writes from filling each commit. The throttle for hot
files works because it counts by file, and admission control because it counts by process. One queue would need both keys, and would still need
pacing by answers for writes that have already returned. That is the three mechanisms again, in one file.

A fair queue could replace admission control and pacing alone, since it matched them. We did not build that variant.

## A takeover under a hot file

300 processes appended to one file and called fsync, on a node without a copy, while the primary was frozen. These are single runs on a very busy
machine. No call failed.

| longest call, s | three throttles | fair queue | three throttles, with shards (0c82c64) |
| --- | --- | --- | --- |
| through the mount | 3.2 | 3.4 | 3.5 |
| through the library | 3.0 | 2.9 | 3.3 |

That does not repeat the audit's 7.7 s, which was on separate machines with an overloaded primary. It stays a known issue.
