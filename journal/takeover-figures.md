# First figures for takeover and rejoin, and what they found

All were taken on one machine that was busy with builds (load 20 to 70 on 32 cores), with the journals
on its one disk unless said. Latencies are therefore upper bounds, and the ratios of two p99s are
mostly noise. Each run read back every byte of every copy, or for `rejoin` of the returning one.

## `emberfs bench takeover --rounds 2`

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
but it has not been shown.

## `emberfs bench rejoin`

| blocks overwritten | stale reads | first correct answer | caught up | bytes received over changed |
| --- | --- | --- | --- | --- |
| 50,688 | 0 | 29 ms | 3.1 s | 1.03 |
| 150,528 | 0 | 12 ms | 1.9 s | 1.01 |

A quarter of each file is left unchanged, so fetching whole files would give 1.33.

## What they found

**The winner of a takeover fenced its own writers.** A write made under a lease is accepted in a new
epoch if its session was the last to change the file. That was only looked at for calls from another
node, and after a takeover the holder may be the primary itself. No promise was broken, since an
error is allowed, so it showed only as the count of errors above. It is fixed, with a test in
`crates/emberfs/tests/takeover.rs`.

**Light writers met a wall.** With digestion held to 1 MB/s and journals of about 64 MB, writes
sometimes failed with `EIO` after 4.75 s, before any fault. Pacing does not slow a writer below about
500 KB/s, so forty mailbox processes together still fill the journal, and room then came back in steps
4 to 8 s apart. The first guess was the order in which waiting calls are retried, which did put some
nodes last every time. Putting that right did not cure it. It was open when this was written.
