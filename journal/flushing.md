# Flushing the journal: `msync` or direct writes

> - **Problem.** A commit on disk is one flush on each of two nodes, so the way of flushing sets the
>   latency and the throughput.
> - **Options.** `msync` of a mapped file or direct writes from memory, each with one, two or four
>   flushes in flight.
> - **Decision.** Direct writes with one flush in flight. They committed 66,000 to 78,000 records a
>   second, against 20,000 for `msync`.

A commit on disk is one flush on each of two nodes, and little else. The design began with a mapped
file and `msync`. A first probe had direct writes level with that at 4 KB (80 against 85 µs) and
twice as fast at 256 KB, so the guess was that they would help only in bursts. The second guess was
that several flushes in flight would cut the p99: at 1,667 a second, over a third of arrivals find
one under way. Both guesses were wrong.

## What was built

- **msync.** The file is mapped. The core copies entries in, and a flusher thread calls `msync`.
- **Direct.** The core copies entries into an image of the file in anonymous huge pages, and the
  flusher writes whole pages from there with `O_DIRECT` and `RWF_DSYNC`.
- Either with 1, 2 or 4 flusher threads, each with a batch in flight.

All are in commit `13148af`:

    cargo run --release -p emberfs-log --example commit -- DIR RATE 4 msync|direct THREADS

It runs three journals on one disk with no network, and counts a record of 1 to 8 KB as committed
when the first and one other have flushed it. The floor is the original C program, which uses
`msync` on the polling thread and also pays for loopback TCP, about 15 µs.

## Figures

Three alternating runs of 4 s, on ext4 on one virtio disk. **The machine was busy** with builds (load
6 to 14 on 32 cores), which is where the outliers in p99 are likely to come from.

| at 1,667/s | p50, µs | p99, µs | one append, p50 / p99, µs (second run) |
| --- | --- | --- | --- |
| floor | 334, 327, 250 | 4590, 709, 3896 | |
| msync, 1 in flight | 348, 277, 258 | 742, 634, 543 | 5.7 / 45 |
| msync, 2 | 344, 348, 299 | 849, 4063, 680 | 6.0 / 59 |
| **direct, 1** | 229, 253, 190 | 507, 712, 394 | 1.3 / 3.4 |
| direct, 2 | 255, 291, 235 | 585, 12394, 821 | 1.1 / 3.4 |
| direct, 4 | 268, 243, 281 | 758, 3455, 4208 | 1.3 / 3.4 |

| 40 outstanding | commits a second | one append, p50 / p99, µs (second run) |
| --- | --- | --- |
| floor | 27,400, 8,800, 29,600 | |
| msync, 1 in flight | 19,500, 20,100, 20,500 | 3.9 / 130 |
| msync, 2 | 18,000, 19,700, 17,600 | 2.6 / 149 |
| **direct, 1** | 77,600, 78,400, 65,800 | 0.3 / 1.1 |
| direct, 2 | 69,300, 77,400, 65,700 | 0.3 / 1.1 |
| direct, 4 | 58,800, 72,600, 32,200 | 0.3 / 1.3 |

The three journals share one address space here, so `msync` shoots down more TLBs than it would in
three daemons. The floor is the fairer figure for it, and direct writes still do over twice that.

## Why

`msync` write-protects each page that it cleans. The next store to that page is a fault that calls
into the file system, on the core thread, where everything else waits behind it. That is the column
of appends. It is also fragile: after a file was filled with writes of 1 MB, the page cache held it
in large folios, and flushing one dirty 4 KB page wrote 237 KB on average (167 µs against 122).

More flushes in flight made batches smaller and each one slower, as if this disk served one request
at a time. A disk with real queues may answer differently, and the commit above can ask it.

## The choice

Direct writes, one batch at a time, on disk. On tmpfs the file itself is mapped, as persistent memory
would be, and the flush point needs no system call: a commit took 2.3 µs at p50 and 7.8 at p99.

A side effect helps the fault tests: with no page cache behind it, a daemon that is killed really
loses what it had not begun to flush.

The price is at start, since the image must be read in and its memory faulted: 0.55 to 0.7 s for
256 MB in most runs, against under 0.1 s to map a cached file. With eight threads reading, opening a
full journal and checking its 56,884 records took 0.28 to 0.37 s (0.23 to 0.25 s on tmpfs).
