# Figures for takeover, rejoin and a hot file

> - **Problem.** The requirements limit how long a takeover may take, and forbid stale reads after a
>   rejoin.
> - **Result.** On commit b745aa6, the worst of ten takeovers served its first fsync 116 ms after
>   the lease expired. A node with a million stale blocks gave no stale read, and caught up in 26 s.

Unless said, they are from a quiet virtual machine with 32 AMD EPYC cores. All nodes run on it, and
their journals and shared areas are on its one disk.

## The latest

One run of each on b745aa6, with a lease of 3 s. The host kept the machine's processors waiting for 637 s in all during the
first, and for 74 s during the second.

| `emberfs bench takeover` | target | best of ten | worst of ten |
| --- | --- | --- | --- |
| lease expiry to first fsync and read, ms | 250 | 21 | 116 |
| longest call on a healthy node, ms | 5,000 | 2,891 | 3,108 |
| read p99, after over before | 2× | 0.47 | 1.28 |
| replica lost and back: longest fsync, ms | 50 | 4.9 | **56.8** |
| handover: longest call, ms | 100 | 8.6 | 14.3 |

No call failed, and no snapshot was fetched. Two copies were read back right, and a time limit seems to have ended the third's check.
`emberfs bench rejoin` had no failed read, its first right answer after 70 ms, and caught up in 26 s with 1.01 times the changed bytes.

## Takeover, at full size

`emberfs bench takeover --json`, on d30308a with the change of c0c9679: forty processes at 1,667
deliveries a second, 750,000 mailboxes, five kills and five freezes, a lease of 4 s. The primary's
journal was 86% to 89% full at each fault.

| | target | best of ten | worst of ten |
| --- | --- | --- | --- |
| lease expiry to first fsync and read | 250 ms | 30 | 66 |
| fault to the same | | 3,956 | 4,058 |
| longest call on a healthy node | 5,000 ms | 3,863 | 4,025 |
| read p99, after over before | 2× | 0.30 | 1.28 |
| snapshot bytes fetched by the new primary | 0 | 0 | 0 |
| replica lost and back: longest fsync | 50 ms | 7.7 | 35.8 |
| handover: longest call | 100 ms | 8.0 | 17.2 |
| failed calls on healthy nodes, in all three | 0 | 0 | 0 |

Every byte of two copies was then read back and was right. The check of the third was cut short by a
time limit of 700 s, so allow 13 minutes.

The ratio of reads says less than it seems to. The p99 was 4.7 to 8.8 ms before and 2.5 to 6.0 ms
after, and a new primary has no reason to be faster. Each window includes the start of forty
processes, and the earlier one has three nodes on the disk where the later has two. So it shows that
being cold costs no more than this noise, and not that it costs nothing.

### Again, at 38a55b8

The same command, once, on an otherwise quiet 32-core Intel machine. Every byte of all three copies was right.

| | target | best of ten | worst of ten |
| --- | --- | --- | --- |
| lease expiry to first fsync and read | 250 ms | 21 | 36 |
| longest call on a healthy node | 5,000 ms | 3,737 | 4,009 |
| read p99, after over before | 2× | 0.60 | 1.15 |
| replica lost and back: longest fsync | 50 ms | 16 | **52** |
| handover: longest call | 100 ms | 2.9 | 36 |

No call failed, and no snapshot was fetched. The 52 ms is a miss, and is [looked into below](#what-a-replicas-return-cost). A starting node now
also reads its index ahead, from the disk that all three share.

### A starting node stalled its neighbours' flushes

An earlier run on the same kind of machine missed one row (946c333, a lease of 4.5 s, `--rounds 2
--mailboxes 20000 --seconds 5`). Its longest fsyncs with a replica lost and back were 16 and **81** ms.
Its other worst figures were 38 ms from expiry, 4,431 ms for a call, 1.52× for reads and 16 ms for a
handover.

Beside it ran a loop that wrote and flushed 4 KiB of a plain file. That too waited 48 ms, about when
the killed replica was started again, so the disk was the suspect. A node began by reading its journal
with eight direct reads of 32 MiB at once. We tried just that with eight `dd`, beside the same loop:

| 256 MiB read in pieces of | the read took, ms | longest flush beside it, ms |
| --- | --- | --- |
| 32 MiB | 188, 165, 160 | 50, 43, 35 |
| 256 KiB | 95, 106, 102 | 4.0, 5.1, 4.6 |

The journal is now read in the small pieces (c0c9679). This matters only where a starting node shares
its disk. The first guesses, catching up and checkpoints, were not tested, and may be what is left.

### What a replica's return cost

The 52 ms did not come again on demand, so we looked for all that could hold an fsync up just then. These
traces are from **a busy machine**. We had suspected the returning node's reading of its index. That did not show, with 50,000
mailboxes, and neither did the loss or return of a link. Three things did:

- **Deleting segments.** The round before leaves 215 MB of garbage on each node, and the block trace had two
  nodes discard 140 MB each within 0.15 s. Segments are now cut down 4 MiB at a time.
- **Reading the journal at start**, with 2 MiB in flight. That is now 0.5 MiB.
- **Freeing the history** that was kept for the absent copy. A profile had the primary's core at that for some
  30 ms. It is now freed a megabyte at a time.

| a loop of 4 KiB flushes, beside | its longest, ms: the median of 7 | the job took, ms |
| --- | --- | --- |
| nothing | 1.4 | |
| unlinking 64 MiB | 10.2 | 10 |
| cutting it down in steps of 4 MiB | 1.4 | 47 |
| 8 readers of 256 KiB | 10.4 | 132 |
| 8 readers of 64 KiB | 3.3 | 151 |

The first two alone did not show in the benchmark. On the idle machine, with `--rounds 2 --mailboxes 4000 --seconds 1`,
the longest fsyncs of three runs were 23, 22 and 23 ms at 352f327, and **56**, 20 and 44 at 2bed5ad, which has other
changes too. With everything on tmpfs and 2,000 mailboxes they were 25, 34, 55 and 34 ms in four runs before the third, and 3.3 in one
after it. On a disk that other clusters were using it then gave 22 and 166 ms, which says nothing. It has not been
measured on an idle disk since.

Those runs also caught a takeover of 100 to 173 ms, where it had been 20 to 34, and a handover of 176. We
suspected the early claim and the watches. But a new primary was joining the pieces of every large write that was
not yet digested. It now leaves them where they are, and took 24 to 45 ms on tmpfs.

## Rejoin, at full size

`emberfs bench rejoin`, on 946c333, run once. The returning copy was read back whole.

| 1,000,704 cached blocks overwritten | target | |
| --- | --- | --- |
| stale or failed reads | 0 | 0 |
| waking to the first correct answer | 1 s | 22 ms |
| waking to caught up | 60 s | 12.0 s |
| bytes received over bytes changed | 1.2× | 1.01 |

## One hot file

These are older figures. The latest are in `git show 36a99df:docs/performance.md`.

On f74cfbb, three runs of 2 s, with `NODES=3` and `NODES=8`. Misses are in bold.

    RUN_SECONDS=2 MAILBOXES=1000 scripts/measure disk local:hot library:hot-lock=1 library:hot-lock \
        mount:hot-lock=1 mount:hot-lock library:hot=30 library:hot mount:hot library:write library:beside

| a second, 300 processes | target | 3 nodes | 8 nodes |
| --- | --- | --- | --- |
| append and fsync on ext4 | | 8,488; 9,430; 10,168 | the same runs |
| through the library | 3× ext4 | 81,155; 82,274; 85,314 | 63,099; 67,869; 67,270 |
| its p99, ms | 50 | 7.5; 7.6; 7.0 | 8.3; 8.2; 8.1 |
| the same with 30 processes | no more | 24,369; 22,355; 24,120 | 14,187; 15,437; 14,053 |
| through the mount | 0.5× ext4 | **1,428; 1,212; 1,131** | **2,188; 2,430; 2,116** |
| under a lock, library, one process | | 2,536; 2,067; 3,029 | 2,524; 3,094; 2,271 |
| the same with 300 | | 1,003; 1,269; 1,364 | 510; 555; 466 |
| their ratio | 0.5 | **0.40**; 0.61; **0.45** | **0.20; 0.18; 0.21** |
| under a lock, mount, one process | | 1,554; 1,636; 1,952 | 1,566; 1,678; 1,494 |
| the same with 300 | | 730; 588; 599 | 484; 602; 496 |
| their ratio | 0.5 | **0.47; 0.36; 0.31** | **0.31; 0.36; 0.33** |
| slowest process over the mean, least of all rows | 0.5 | 0.70; 0.59; 0.72 | 0.74; 0.78; 0.69 |
| other mailboxes alone, p99 µs | | 1,364; 1,078; 1,514 | 1,085; 2,234; 1,095 |
| beside the appenders | 2× that | 1,984; 1,677; 1,871 | 2,089; 1,810; 1,787 |
| the appenders meanwhile | | 38,697; 43,536; 41,793 | 34,325; 34,972; 35,753 |

See [lock-handover.md](lock-handover.md) and [hot-files.md](hot-files.md#other-mailboxes). Shortly before
files were [watched](watches.md), the lock through the mount did 1,170, 1,099 and 1,154 over three
nodes, which was 0.67 to 0.70 of one process.

### Before locks had heirs, and crowds a share

On 946c333, once each, with `NODES=3` and `NODES=8`. Misses are in bold.

    RUN_SECONDS=4 scripts/measure disk library:hot=30 library:hot local:hot mount:hot \
        library:hot-lock=1 library:hot-lock

| operations a second, 300 processes | target | 3 nodes | 8 nodes |
| --- | --- | --- | --- |
| append and fsync on ext4 | | 8,755 | 8,596 |
| through the library | 3× ext4 | 65,108 (7.4×) | 57,328 (6.7×) |
| its p99 | 50 ms | 10.9 | 10.1 |
| the same with 30 processes | no more | 24,396 | 21,457 |
| through the mount | 0.5× ext4 | **2,367 (0.27×)** | 5,049 (0.59×) |
| under a lock, one process | | 1,503 | 1,174 |
| under a lock | 0.5× that | **570 (0.38×)** | **188 (0.16×)** |
| slowest process over the mean, least of these | 0.5 | 0.73 | 0.69 |

A mount has one call on the file in flight ([hot-files.md](hot-files.md)), so its rate grows with the
number of mounts. Under a lock nothing shares a commit, and the lone process runs on the primary while
most of the 300 do not. That does not explain why a turn takes 1.8 ms with three nodes and 5.3 ms with
eight, and we have not found out. With three nodes on 16 cores at load 65 it did 30 a second.

Other mailboxes miss their target of 2×. These are `bench mail --style write --mailboxes 2000 --rate
1667 --seconds 3` beside `bench hot` on three mounts, both through the library. The last run of
each row is on the code of the takeover table, and the others on 946c333.

| write and fsync, µs | p50 | p99 |
| --- | --- | --- |
| alone | 465, 501, 458 | 1,127, 7,823, 1,128 |
| beside a hot file in the same volume | 3,021, 3,052, 2,830 | **7,582, 7,709, 7,393** |
| beside a hot file in another cluster on the same machine | 1,140 | 7,664 |

The p99 is as bad when the hot file shares only the cores and the disk, so this machine cannot show
whether emberfs would meet the target. The p50 does show a cost of our own: a delivery waits its turn
in one core and one stream, among 55,000 appends a second, and nothing puts a light writer first.

### Again, at 38a55b8

`scripts/measure disk` with `RUN_SECONDS=2`, three runs on the idle machine. Operations a second.

| | 3 nodes | 8 nodes |
| --- | --- | --- |
| append + fsync on ext4 | 8,775; 8,842; 9,924 | |
| through the library | 83,393; 81,438; 88,378 | 54,664; 64,138; 66,587 |
| through the mount (target: half of ext4) | **2,841; 2,831; 2,936** | 4,744; 5,923; 5,541 |
| under a lock, through the library, one process | 2,591; 2,758; 2,688 | 2,693; 2,716; 2,957 |
| and 300 (target: half of one) | **1,020; 1,001; 1,030** | **518; 425; 510** |
| under a lock, through the mount, one process | 1,488; 1,602; 1,699 | |
| and 300 | 960; 896; 1,042 | |

The library's appends had a p99 of 7 to 11 ms. The slowest process never got less than 0.75 of the mean.

## The first, small runs

These had a lease of 4.5 s.
All were taken on one machine that was busy with builds (load 20 to 70 on 32 cores), with the journals
on its one disk unless said. Latencies are therefore upper bounds, and the ratios of two p99s are
mostly noise. Each run read back every byte of every copy, or for `rejoin` of the returning one.

### `emberfs bench takeover --rounds 2`

Forty processes at 1,667 deliveries a second, one kill and one freeze. The worse of the two is shown.
The journal was about 85% full at the fault.

| | target | 20,000 mailboxes | the same, journals on tmpfs | 750,000 | 20,000, after the fix below |
| --- | --- | --- | --- | --- | --- |
| lease expiry to first fsync and read | 250 ms | 22 | 34 | 93 | 62 |
| longest call on a healthy node | 5,000 ms | 4,495 | 4,498 | 4,537 | 4,552 |
| errors on healthy nodes | | 1 | 0 | 1 | 0 |
| read p99, after over before | 2× | **17.3** | **2.2** | 1.6 | 1.96 |
| snapshot bytes fetched by the new primary | 0 | 0 | 0 | 0 | 0 |
| replica lost and back: longest fsync | 50 ms | **115** | 14 | **51** | **119** |
| handover: longest call | 100 ms | 27 | 14 | 53 | 43 |

Reads were timed for 3, 5, 10 and 5 seconds. No call failed in a handover or while a replica was away.
The longest fsync met its target only with the journals off the shared disk. That points at the disk,
which the quiet machine bore out.

### `emberfs bench rejoin`

| blocks overwritten | stale reads | first correct answer | caught up | bytes received over changed |
| --- | --- | --- | --- | --- |
| 50,688 | 0 | 29 ms | 3.1 s | 1.03 |
| 150,528 | 0 | 12 ms | 1.9 s | 1.01 |

A quarter of each file is left unchanged, so fetching whole files would give 1.33.

### What they found

**The winner of a takeover fenced its own writers.** A write made under a lease is accepted in a new
epoch if its session was the last to change the file. That was only looked at for calls from another
node, and after a takeover the holder may be the primary itself. No promise was broken, since an
error is allowed, so it showed only as the count of errors above. It is fixed, with a test in
`crates/emberfs/tests/takeover.rs`.

**Light writers met a wall.** With digestion held to 1 MB/s and journals of about 64 MB, writes
sometimes failed with `EIO` after 4.75 s, before any fault. Pacing does not slow a writer below about
500 KB/s, so forty mailbox processes together still fill the journal, and room then came back in steps
4 to 8 s apart. The first guess was the order in which waiting calls are retried, which did put some
nodes last every time. Putting that right did not cure it. Pacing now slows light writers too near full.
