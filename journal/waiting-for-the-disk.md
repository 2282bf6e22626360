# Waiting for the disk

> - **Problem.** With journals on disk, a whole delivery's p99 was about three times the floor's,
>   although write and fsync alone were at the floor.
> - **Options.** Let polling callers yield or sleep, and let the flusher poll for the end of its
>   write.
> - **Decision.** Callers yielded after 100 µs, and the flusher polled. The delivery's p99 fell from
>   1.75 ms to 1.28 ms.

**Problem.** On disk, write and fsync cost what the floor does, but the p99 of a whole delivery was 2.6 to
3.4 times the floor's on our AMD machine, against a target of 2. On the Intel one it was 1.3. We had
blamed the 750,000 mailboxes: cold reads, or compaction after they were made.

## Finding it

We timed each of a delivery's four calls, and read from `/proc/thread-self/schedstat` how long the caller
had been ready to run without a processor. On the AMD machine, in fifteen rounds with 5,000 or 750,000
mailboxes, `close` took 0.09 to 0.16 ms at the median and **1.2 to 2.3 ms** at p99. The wait for a processor
had the same p99, with 20 or more processors idle. That did not depend on the number of mailboxes.
(The fsync's own p99 did rise just after 750,000 had been made, on a day when the floor's was noisy too.)

A close sleeps, and this kernel packs those who wake onto few processors. There they found another
caller, polling for its flush without yielding. That was our own cure for a burst on tmpfs
([waiting.md](waiting.md)), where it lasts a tenth as long. Write and fsync alone never sleep, so they
had not shown it.

The same list of threads had the flushers at 60% of a core: asleep for the rest. A durable direct write
is two requests to the disk, the write and the flush of its cache, and the thread's processor halts for
each. A probe with three files on the idle Intel machine, at 1,667 commits a second, p50 / p99 in µs:

| | three runs |
| --- | --- |
| `pwritev2` | 219 / 448, 199 / 430, 201 / 431 |
| the same write by `io_submit`, polled for | 170 / 349, 176 / 358, 188 / 1,412 |
| a plain write by `io_submit`, polled for, and then `fdatasync` | 168 / 355, 170 / 361, 171 / 357 |

## Options

All are in 5122e84, chosen by letters in `V`. **a** and **f** are the probe's second and third rows. With
**y** the flusher yields as it polls. With **n** a caller yields after 100 µs, and with **s** it sleeps then.

The idle AMD machine, 5,000 mailboxes, through the library, six rounds in shuffled order. Each figure is the
median of the rounds, in µs, with the worst p99 in brackets.

| | whole append, p50 | p99 | write + fsync, p50 | p99 |
| --- | --- | --- | --- | --- |
| the floor, before and after each round | | | 438 | 872 (1,489) |
| none | 676 | 1,749 (2,041) | 424 | 912 (1,368) |
| n | 628 | 1,372 (1,643) | 448 | 970 (9,609) |
| n, s | 675 | 1,514 (1,733) | 510 | 1,154 (1,777) |
| a | 638 | 2,204 (2,893) | 402 | 1,705 (1,867) |
| a, n | 558 | 1,172 (1,543) | 382 | 920 (1,285) |
| **a, n, y** | 610 | 1,284 (1,426) | 382 | 832 (1,141) |
| f, n | 879 | 7,188 (8,028) | 546 | 6,768 (6,889) |

**We kept a, n and y.** Without y a whole append is a little faster, but write and fsync had a long tail in
two rounds of six, against one. The second step of the write is done by a kernel worker, which may need the flusher's
own processor.

On tmpfs a caller still keeps its processor for up to a millisecond. The node says which rule holds.

## What we got wrong

- The probe's best row was the worst by far in the node. Our reading is that a flusher which sleeps in
  `fdatasync` wakes behind another that polls. We did not trace it.
- **a** alone made the p99 worse. Had we tried the two changes in turn, we would have dropped it.
- On a machine with a load of 280 the polled write once showed a p99 of 156 ms, and we took that for
  the worker's doing. With the two kinds taking turns every 100 commits it was no worse than `pwritev2`:
  others were using the disk.

## The price

Under steady mail the flusher takes a whole core, where it took 60% of one. So it now polls only while the
core does, and that stops when others want the processor. Otherwise it sleeps in `pwritev2` as before.

An asynchronous write can outlive the daemon that began it. It keeps the journal's file locked until it has
landed, and the next daemon waits for that.

Beside 300 appenders to one file, other mail's p99 was 1.5 to 1.9 ms in six rounds, and 1.4 to 1.7 with a flusher that waits in `pwritev2`.
Alone, in the same rounds, its median was 305 to 409 µs against 388 to 440. So the gain is for a disk with time to spare.
