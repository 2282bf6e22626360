# Waking the flusher

> - **Problem.** Once the flusher slept, a node used half the CPU, but the p99 of write + fsync was 1.3 to 2.3 times the floor's.
> - **Options.** Let the flusher poll on a core of its own again. Have the engine thread submit the write with io_uring.
>   Have the flusher submit it, and the engine thread collect it. Or run the flusher on the engine thread's processor.
> - **Decision.** While the first engine thread polls, the flusher shares its processor and only submits the write. The engine
>   thread collects the result. The median fell by about a tenth, and a node's CPU from 1.12 cores to 1.03. The p99 was lower in five runs of six.

## Where the time went

We traced the scheduler and the block layer. At normal load the caller and the three engine threads poll, so they cost no wake-ups.
Each node's flusher was woken three times for a batch: by the engine thread, by the end of the write, and by the end of the
flush of the disk's cache. Each time its processor had halted, and had to be woken by the host. On a busy machine the flusher
also waited behind other threads, for milliseconds.

## How we measured

Runs on these machines differ by more than the options do. So a temporary patch switched between the options every 200 ms
in one run, and each call was counted under the option that was in force when it began. The patch was not kept. Times are in microseconds, at
1,667 calls a second, with journals on disk. *Idle* is a virtual machine with 32 AMD processors. *Busy* is six processors of an Intel machine with a load of 50 to 80.

## The engine thread cannot submit the write

| write + fsync; idle; three runs, with 5 s of each for an option | p50 | p99 |
| --- | --- | --- |
| the floor, for 8 s before each | 519, 473, 472 | 1,075, 960, 919 |
| the flusher sleeps, as before | 573, 501, 572 | 1,313, 1,022, 1,306 |
| the flusher polls on a second core (`polling = "always"`) | 456, 388, 448 | 1,160, 841, 1,024 |
| the engine thread submits with io_uring | 540, 441, 525 | 3,390, 1,840, 2,274 |
| the same, and it yields when idle | 531, 443, 518 | 1,143, 970, 1,160 |
| io_uring's own thread submits (`IOSQE_ASYNC`) | 587, 493, 584 | 1,427, 3,177, 3,052 |
| the flusher submits, and the engine thread collects | 558, 483, 560 | 1,368, 1,106, 1,159 |
| the same, with the flusher on the engine thread's processor | 547, 445, 525 | 1,158, 944, 1,177 |

We expected io_uring to win, because it promises to hand any write that would block to a thread of its own. **On ext4 it does not keep that promise.**
A write first updates the file's times, and that waits for ext4's own journal. We hung the disk under an ext4 file system, and `io_uring_enter` blocked for half a
second in `jbd2_journal_get_write_access`. That is against R19, so io_uring is safe only with `IOSQE_ASYNC`, and then it gains nothing.

The last row showed that the processor matters more than who collects the result.

## Sharing the processor

The flusher now follows the first engine thread, which yields when it is idle and a batch is under way. If that thread does not poll, or is over 70% busy,
the flusher is free to run anywhere and waits for its own writes, as before. So it does with `msync`, and for a batch that has several ranges of pages.

| idle; p50 / p99 | as before | shared: the flusher sleeps in `pwritev2` | it polls for the disk | **the engine thread collects** | a second core |
| --- | --- | --- | --- | --- | --- |
| write + fsync, 10 s each; floor 427 / 985 | 533 / 1,186 | 543 / 1,276 | 480 / 1,167 | 465 / 1,075 | 404 / 1,554 |
| again; floor 497 / 1,036 | 546 / 1,148 | 567 / 1,387 | 493 / 1,096 | 484 / 1,232 | 417 / 4,477 |
| the same in separate runs of 20 s | 454 / 1,394 | 572 / 1,350 | 495 / 1,116 | 411 / 956 | |
| a node's cores in those runs | 1.12 | 1.02 | 1.03 | 1.03 | |
| a delivery, 7 s each | 608 / 1,286 | 645 / 1,549 | 565 / 1,201 | 547 / 1,305 | 467 / 4,040 |
| a delivery over 32 volumes, 8 s each | 702 / 1,643 | 791 / 2,965 | 667 / 4,106 | 645 / 1,701 | 581 / 6,806 |
| Dovecot LMTP over 32 volumes, deliveries in 6 s | 9,135 | 8,449 | 9,159 | 9,229 | |
| deliveries flat out over 32 volumes, in 4 s | 118,700 | 116,100 | 120,100 | 121,600 | |

**A whole delivery's p99 did not improve, and Dovecot gained nothing on the idle machine.** On the busy one, with 4 s for each option, Dovecot made 12% more deliveries, and a
delivery's median over 32 volumes fell from 1,069 to 663. The long tails of the second core may come from switching to it every second or so. We did not trace them.
These figures are of the patch, which had the same design as the code that we kept.

## What we got wrong

- We expected sharing the processor to be enough, because it was on the busy machine. On the idle one it was worse than doing nothing.
- We expected most of the regression to be ours. On the idle machine the sleeping flusher's p99 was only 1.06 to 1.42 times the floor's. The ratios of 1.8 and 2.3 came from a busy host.
- An engine thread stops polling if it waits too long for its processor. In the first trial some replicas did, and we took the cause to be their own flusher. Its time is now subtracted.

## The bare mount

The dispatcher held the FUSE session's lock while it read each request from the kernel, and a shard needs that lock several times for each request.
It now reads first. Switching between the two in one idle run, with 5 s for each, gave 34,400 deliveries with the lock held and 41,000 without, or 39,400 with the flusher
sharing the processor too. [performance.md](performance-figures.md#the-bare-mount) compares the result with 36a99df.
