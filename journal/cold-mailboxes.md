# Cold mailboxes, and what the core does for a call

> - **Problem.** The engine's thread read the shared area itself, so one read from the disk delayed
>   every other caller.
> - **Options.** Read on the engine's thread, or read only what is in memory there and park the call
>   while another thread fetches the rest.
> - **Decision.** Other threads fetch. With a slow disk, the p99 of an fsync beside cold `stat`
>   calls fell from 75 to 111 ms to 5 to 7 ms, on a busy machine.

One thread serves every caller on a node, so whatever it does for one is in the p99 of the others.
With 750,000 mailboxes the mount's p99 had been three times that with 5,000, and we suspected the
core's own reads of the shared area.

All times here are from a 32-core virtual machine that was **very busy** with other builds and tests,
with three nodes on twelve of its cores and journals on tmpfs. They say where time goes, and are not
results. The counts of instructions do not depend on the machine.

## What the trace showed

We timed every get that the core made, at 1,667 appends a second for 4 s, just after a restart. The
index was in the kernel's page cache. Times are in µs, as p50 / p99.

| | gets | from the block cache | from a file | the whole append |
| --- | --- | --- | --- | --- |
| 750,000 mailboxes, library | 13,616 | 10 / 22 | 60% of them, 12 / 35 | 305 / 926 |
| 5,000 | 3,794 | 7 / 32 | 2% | 283 / 567 |
| 750,000, mount | 8,422 | 11 / 26 | 36%, 16 / 39 | 485 / 1,242 |
| 5,000 | 1,610 | 10 / 66 | 1% | 461 / 1,185 |

A second round gave p99s of 890 against 739, and 1,381 against 1,220. No get took over 0.26 ms.

So **the suspicion was half right**. The core did read files, thousands of times a second. But while
the kernel has them in memory that is a few percent of the core's time, and cannot make a p99
three times longer. We did not reproduce that ratio, and do not know its cause: it was measured with
journals on disk, in two separate runs, and straight after the mailboxes were made.

The harm comes when the disk really is read. We gave the nodes 16 MB of cache, kept evicting the
index from the page cache, and added 5 ms to each `pread` that missed it. Eight threads then made
`stat`s of random mailboxes, beside 1,667 writes and fsyncs a second to files that were open.

| two runs each | fsync's p99 alone | beside the `stat`s | its longest wait | `stat`s a second |
| --- | --- | --- | --- | --- |
| the core reads | 4.7; 4.6 ms | 111; 75 ms | 2.9; 1.6 s | 31; 55 |
| other threads read | 4.3; 8.3 ms | 4.8; 6.6 ms | 6; 12 ms | 496; 444 |

A server has 50 GB of hot data and 100 GB more as a standby, so that is not an unusual day.

## Peek, or fetch

The core's only way into the shared area is now `peek`. RocksDB and the kernel are told to refuse
whatever needs the disk, and a peek also gives up after some 250 rows or 256 KB. The call is then
parked, as for a lease, and one of sixteen threads fetches what it lacked. Two other designs were
ruled out on paper:

- *Send every miss of the engine's cache to a thread.* Waking one costs more than the get.
- *Let the thread only warm the caches, and try again.* Nothing then says that the call ever ends: a
  rename needs six rows at once, and a cache may lose the first before it has the last.

So a fetch brings its value back. That value is old by then, and the hard part is when to believe
it. To drop it whenever its file has changed would starve the reader of a busy file on a slow disk.
But the [tail](volume-tail.md) is right over *any* state of the area since the last digest that it
has retired. So a fetch simply holds back retiring, for up to 64 MB of records. With that taken out,
the random test of `fs` fails, and so do 10 of the simulator's first 77 seeds.

Two things followed.

- A read that hung used to hang the core, and so had the primary replaced (R7). Now it would not, so
  fetches that make no progress for 2.5 s count as a stalled disk.
- A logged write that was parked held back calls about its inode, but not a lookup that *found* that
  inode, so `stat` by name gave the old size. A lease could cause that before; a fetch made it likely.

## Staying in memory

A miss of the block cache now costs a trip to another thread, where it used to cost 3 to 13 µs more
than a hit. So blocks are put in the cache as they are flushed or compacted, and a node that starts
reads its names and inodes into it, up to half of the store's memory. After a restart, and before
there was any preloading, an append took 209 / 542 µs with 750,000 mailboxes and 194 / 527 with 5,000,
in one run each. With preloading it was 298 / 2,816 and 164 / 4,057, which is the machine's noise: its
gain is argued, and not measured.

A get from the block cache is still about 10 µs in a node, and 5 in a loop. Its profile is flat:
binary searches through memory that the processor has not cached. One run each of
`--example intake -- DIR --megabytes 200 --size 200`, for an inode:

| | p50 / p99, µs |
| --- | --- |
| as it is | 5.4 / 16 |
| a hash index in each block | 6.1 / 22 |
| restart points every 4 keys | 8.3 / 25 |
| whole indexes and filters, not in pieces | 3.8 / 12 |

Only the last may be a gain. We did not take it: in a store much larger than its cache, a miss would
then read a table's whole index.

The engine's own cache is ahead of all that. It charges about 300 bytes for a mailbox's name and inode,
so the default holds some 180,000, not 750,000. It had two faults: every volume that a node led got the
whole allowance, and each was one table, which stops the core while it doubles. There is now one for
the node, in tables of 128 KB.

## The engine's work for a delivery

`cargo run --release -p emberfs-engine --example deliveries` makes the 31 calls of a Maildir delivery,
and says how to count the primary's instructions.

| | instructions a delivery |
| --- | --- |
| at first | 255,000 |
| an edit's changes on the heap; no cookie or search of the tail for a quiet directory | 234,000 |
| a local question goes straight to the primary | 166,000 |
| and thin link-time optimization | 161,000 |
| or the whole program optimized as one unit | 148,000 |

We expected allocations and hashing. The largest cost, nearly a quarter, was `memcpy`: a call is
some hundreds of bytes, and was moved into and out of a route's table, a message and a plan. Two calls
in three are steps of a path. They now skip the messages, but are judged by the same `plan`, and go
the long way if anything would have them wait.

Link-time optimization is not on. The engine is a small part of the core's time, most of which was
in the kernel, and every test binary would be optimized as a whole again.

## The pause after a digest

Timing each turn found one regular pause of ours: 68 to 73 µs at the median, twenty times a second,
to free what had just been digested. That is now done four changes at a time whenever a polling core
finds nothing else, and the same turn takes 9 µs.

## Open

- A miss costs the core the wake-up of a thread. We did not try `io_uring`.
- A call that waits behind a parked logged write, and is not in the same route's queue, is looked at
  again only at the next tick, up to 10 ms later.
