# A burst that outlasts the disk

> - **Problem.** A burst of deliveries over 32 volumes ran at 105,000 a second for 12 s, and then at 35,000. In the slow part
>   the burst stalled for up to 1 s, and light mail beside it for 549 ms.
> - **Causes.** The rate is the disk's. The stalls were ours: writers were paced for each volume apart, and checkpoints had to share the disk.
> - **Options.** Pace writers across volumes, put checkpoints first, or limit the data that waits for writeback.
> - **Decision.** The first two. Light mail's p99 fell from 34 to 4.2 ms, and its worst second from 604 to 55 ms. The targets of 1 and 5 ms are still missed.

## The rate is the disk's

Three slow runs had each slowed down after about 20 GB, whatever the size of their writes. So we measured the virtual disk without emberfs:

    for i in 1 2 3; do dd if=/dev/zero of=z$i bs=256k count=48000 oflag=direct & done

It took 1.9 GB/s for 35 GB, and then **500 MB/s** for the 6 s that were left. We infer that the host caches the first part. Three copies on that disk get 166 MB/s each,
which is the 35,000 deliveries a second that we had seen. This was one run, on a busy Intel machine.

We had expected to find a limit in RocksDB or in the digest thread. But digestion kept up with 105,000 a second while the disk did, and one shared area alone
takes 550 to 615 MB/s and writes 1.04 bytes for each (`examples/intake.rs`, busy machine). A lasting burst of 400 MB/s needs a disk that sustains about 420 MB/s for each copy.

## The stalls

When the disk is the limit, digestion only fills the page cache, and the journal gets space back all at once, at the end of each checkpoint. Its fill
swings between about 0.4 and 0.85. The [pacer](bursts.md#pacing) must slow heavy writers enough to last until the checkpoint ends, since near 0.9 it stops everyone.

1. **Each volume had its own pacer.** A writer that used 32 volumes had 32 debts, so the price had to rise five more doublings to slow it, and that is where
   everyone stops. A node's shards now share one pacer. A writer has one debt for each node whose journal causes pressure. With one debt in all, writes to a cheap
   volume would pay off the writes to a dear one.
2. **The writeback thread competed with the checkpoint.** It wrote newer data, which frees nothing until the next checkpoint. So checkpoints took 400, 1,100 and 30 ms
   in turn. That thread now waits while a checkpoint syncs, and most take 400 to 800 ms in the same test.
3. **A limit on the data that waits for writeback**, like Linux's dirty limit, makes checkpoints short and the fill steady. It was the best option on an emulated
   disk, and **we expected to keep it**. On the real disk it brought the long stalls back. Our reading is that a steady fill of 0.8 leaves no room for the disk's own pauses. It was not kept.

The emulated disk was a temporary patch that held each node's writeback to 60 MB/s, with a journal of 96 MiB, 24 heavy processes and 15 light ones. These runs lasted 20 s, on 12 processors of a busy machine.

| emulated disk, ms | light mail's worst second | the burst's longest call |
| --- | --- | --- |
| before | 906 | 1,370 |
| 1 | 69; 88; 350 | 238; 346; 804 |
| **1 and 2** | 45; 60; 56 | 89; 315; 276 |
| 1 and 3 | 20; 28; 51 | 77; 142; 138 |
| all three | 28; 28 | 203; 85 |

Each row below is **one run** of 40 s on an idle AMD machine with 32 processors. The disk became the limit after 10, 28 and 17 s, so the rows did not spend equally long under backpressure, and their
rates cannot be compared. A worst second is a p99 timed from when each delivery was due, so it can exceed the longest call. A further run of 1 and 2, with other polling and a busy host, spent 24 s there and had a worst second of 82 ms.

    scripts/compare write,volumes=32,journals=tmpfs,beside=deliveries,base=none,seconds=40

| real disk, ms | light mail: p99 | worst second | longest call | the burst: worst second | longest call |
| --- | --- | --- | --- | --- | --- |
| before (6386a63) | 33.5 | 604 | 623 | 558 | 1,076 |
| **1 and 2** | 4.2 | 55 | 95 | 68 | 170 |
| all three, with a limit of 16 MiB | 5.4 | 960 | 753 | 608 | 730 |

## What is left

Light mail's p99 is 4 to 5 ms even before any backpressure. In a trace on the emulated disk no light writer was paced at all, yet some of their calls took 50 ms. We suspected a lost wake-up, but the delay
did not follow the library's timeout. It went away when callers stopped polling. A caller that polls yields its processor, and on a saturated machine
it gets it back late ([waiting.md](waiting.md)). We tried two remedies, in single runs of 5 or 6 s on the AMD machine. Its host was busy during the last row.

| | light mail beside the burst: p99, ms | worst second | Dovecot LMTP a second: 8 clients | 32 clients | a delivery's p99 at normal load, ms |
| --- | --- | --- | --- | --- | --- |
| as it is | 4.1 | 6.4 | 1,825 | 3,399 | 0.99 |
| callers busy-poll within their budget, and then sleep without yielding | 2.0 | 3.8 | 1,469 | 3,796 | 1.16 |
| nobody polls for 1 s after 16 calls have waited at once | 2.6 | 3.9 | 1,764 | 2,292 | 1.89 |

Neither reaches 1 ms, and each was slower in some ordinary load, so we kept neither. The first is less code, and deserves longer runs.
