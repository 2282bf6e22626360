# The shared area: where the contents of files live

> - **Problem.** The shared area must take 400 MB/s on the disk that the journal flushes to, without
>   delaying those flushes.
> - **Options.** File contents as RocksDB values, in RocksDB's blob files, or in our own append-only
>   segment files.
> - **Decision.** Segment files, written back in small steps, with only the index in RocksDB. They
>   took 750 to 970 MB/s with a journal p99 of 1 to 2 ms, against 320 to 450 MB/s for the others, on
>   a busy machine.

The shared area has to take 400 MB/s a node, on the disk that the journal flushes to, without
spoiling the p99 of those flushes. The design's first choice was RocksDB with blob files. What
ships keeps only the index in RocksDB, and puts contents in append-only segment files.

All figures are from one 32-core virtual machine with one virtual disk, **while it was busy with
other builds and tests** (load 10 to 19 unless said). Compare within a table, not between them.

    cargo run --release -p emberfs-rocks --example intake -- /var/tmp --megabytes 2500

appends 4,500 bytes at a time to 750,000 files, with a checkpoint every 64 MB. Beside it, a stand-in
for the journal rewrites a 4 KB page and calls `fdatasync`, over and over. With no digestion, that
flush had a p99 of 0.2 to 0.8 ms in most runs, and 2.9 ms in the worst.

## In the store, or beside it

Commit `54cab35` has all the variants, behind the features `inline`, `blobs` and `unpaced`. Three
runs of each, in turn, one node flat out:

| | MB/s | bytes written a byte | CPU s a GB | peak MB | journal p99, ms | read p50, µs |
| --- | --- | --- | --- | --- | --- | --- |
| values in the tree | 453, 448, 433 | 1.9 to 2.1 | 5.8 to 6.4 | 443 | 4.6, 3.1, 5.2 | 28, 38, 19 |
| blob files | 317, 387, 389 | 1.5 | 7.9 to 8.8 | 896 | 1.7, 1.2, 1.1 | 18, 27, 19 |
| blob files, garbage never collected | 404, 423, 349 | 1.1 | 5.9 to 7.3 | 834 | 1.4, 0.9, 1.7 | 17, 18, 17 |
| segments, left to `fdatasync` | 797, 941, 859 | 1.07 | 2.2 | 265 | 15.7, 14.7, 12.5 | 13, 13, 12 |
| **segments, written back in steps** | 752, 907, 974 | 1.07 | 2.1 to 2.5 | 284 | 2.1, 1.0, 1.1 | 13, 13, 12 |

CPU and memory include the load generator. Segments are cached by the kernel, which the memory
column does not count. Every variant syncs in 256 KB steps except the fourth.

Three nodes on the one disk, each offered 400 MB/s (`--nodes 3 --megabytes 1200 --rate 400`; the
rate includes the last checkpoint, so about 393 means that it kept up):

| | MB/s a node | journal p99, ms |
| --- | --- | --- |
| values in the tree | 311, 288, 291 | 21, 21, 18 |
| blob files | 171, 175, 194 | 0.9, 1.1, 1.2 |
| segments, left to `fdatasync` | 387, 389, 362 | 15, 16, 16 |
| **segments, written back in steps** | 393, 393, 393 | 1.1, 1.3, 1.4 |

This second table is unfair to the first two rows: the three stores are in one process and share
RocksDB's flush threads. Neither was tuned much, and the first table is the one to trust.

I built segments first, for reasons that are argued rather than measured. RocksDB collects blob
garbage oldest first and only as it compacts the keys, so on a full disk it needs much room before it
gives any back. And it reads blobs while it does so, which makes one flipped byte in one mailbox an
error of the whole database. With segments a flipped byte costs one file, and cleaning needs room
for what is left of one segment.

The price is about 600 lines, and one ordering that must be right: no row may be durable before its
bytes. RocksDB flushes when it likes, so a listener syncs the segments at the start of every flush.
With that listener emptied, the power-cut test fails.

What the figures do not show:

- The runs are seconds long. Two runs of 4,500 MB on one node reached only 413 and 383 MB/s. In the
  one profiled, the digest thread's largest cost by far was the kernel zeroing new page cache.
- Later runs of the three-node load, at load 18 to 23, gave 281, 386 and 279 MB/s and a journal p99
  of 5 to 10 ms; the p99 with no digestion was then 1 to 3 ms. Steps of 64 KB and 1 MB were tried in
  those same runs, and the noise hid any difference. 256 KB is a guess that works, not an optimum.

## Reads, and size

With 750,000 files, warm, chosen at random: an inode takes 5 µs (p99 13), and 4,500 bytes take 13 µs
(p99 29). Opening takes 8 to 12 ms. After five million appends of 600 bytes to six million files
(one run) those were 10 µs, 17 µs and 19 ms, and the process peaked at 422 MB with 512 MB configured.
Reads that have to go to the disk are in [cold-mailboxes.md](cold-mailboxes.md).

## An extent is a window

An overwrite has to split the extent under it. Rewriting the remains would mean reading them, and
deciding what to do when they are damaged. Instead both halves go on pointing into the old blob, with
its checksum. Digestion never reads contents, and the halves keep their stamps. So an export moves
only what changed: after 200,000 random 4 KB overwrites in 1,000 files of 1 MB, it sent 1.002 times
the 138,750 blocks that differed, and the import took 2.3 s.

Blobs of up to 512 bytes stay in their rows. That is from the trace of Dovecot, and was not measured.

## Tombstones

`--churn 100000` passes names through one directory at up to 20,000 a second, and lists the hundred
that are there. I expected RocksDB's compaction on deletion to be enough. It never came into play,
because the tombstones were in the memtable.

| | listing p50 | p99 |
| --- | --- | --- |
| plain deletes | 6.3 ms | 36 ms |
| single deletes, and a flush when a read has passed 1,024 tombstones | 0.6 ms | 1.5 ms |

One run each. The cost no longer grows with the directory's history, only with its last quarter of
a second. A single delete is wrong if its key was put twice, so the memory medium asserts that it
never is, in every test and simulation.

## Three wrong guesses

**RocksDB resumes by itself after a full disk.** It does, unless one keeps asking it to flush. It
spends a second refusing each request, and resumes only when none is queued, so retrying ten times
a second kept it from resuming. Now an empty write asks first. It still looks for room only every 5 s.

**Compaction should have the lowest priority.** On two cores shared with two spinning processes it
then hardly ran, and reads took 26 µs instead of 13. Intake was no different (169 and 221 MB/s,
against 181 and 196). It now runs at nice 5, with no I/O class of its own.

**`max_compaction_bytes` bounds a compaction.** Not the first, which takes every flushed table. On a
very busy machine those piled up to half of a 48 MB disk; their compaction never fitted, and deleting
gave nothing back, in 9 of 24 runs of its test. Digestion now stops when they reach a twelfth of the
disk, and 24 runs of 24 passed.

## Limits

- Emptying a segment used to walk every extent row of the node. See [cleaning.md](cleaning.md).
- The scrub reads through the page cache, and starts from the beginning when the node does.
- Removing a huge file takes bounded memory, but digestion waits while its rows are scanned.
