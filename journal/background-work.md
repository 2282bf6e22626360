# Background work that follows the size of the node

Three constants suited a small disk and failed on a large one. Timings are from the quick build on a busy machine, on tmpfs.

## The cleaner

Nothing was cleaned until garbage was 3/8 of the live data, or only a few GiB were left. So a disk that was over 73% full of mail
filled up. With 36 GiB on 48 it reached 97%, and a backup failed after 21 s.

One option was to cap garbage at a fixed share of the room beside the live data. That ignores what cleaning costs, and would
soon take segments that are 15/16 live. Instead a segment is cleaned once its share of garbage reaches the share of the disk
that is available. These figures are from the model in `cleaner.rs`. It replaces files uniformly, which is the worst case.

| live data | available | bytes cleaned for each byte written |
| --- | --- | --- |
| 50% | 31% | 0.9 |
| 75% | 18% | 4.5 |
| 85% | 10% | 8.4 |

So a full disk pays for its room with writes. Cleaning under a snapshot takes room until the snapshot ends, so it may now use only
1/32 of what is available.

That alone did not save the backup. We replaced 7 GiB in 16 s, and 10 s later the cleaner had only brought the disk from 91% to
89%. The backup then gave up with about 2 GiB still available, because that was half of what it began with. It now also waits
until under 1% of the disk, or 512 MiB, is available.

## The scrub

At 2 MiB/s a pass over 10 TB took 55 days, and each reload began it again. The rate is now at least the store's size over 14 days.
The position is saved once a minute in a file of its own. A row in the index would have needed the writer's lock and room on a
full disk, and a position that is lost only repeats some reading.

## Rebuilds

A new copy was received at 32 MB/s, even on an idle cluster. That is now the floor. Each node compares the p99 of its commits and
flushes with their p99 without a transfer, and once a second halves the rate or raises it by a quarter. The sender and the
receiver both pace, so no message had to change. Mail changes during a long rebuild, so the transfer rests for one second in
thirty to measure again. A p99 of few samples is noisy, which errs toward the floor.

We expected that to be enough, but an idle cluster reached only 143 MB/s. Chunks for a new copy had 32 KB, because
[larger ones delayed mail](placement.md), and four are in flight. A chunk now holds a millisecond's worth at the rate that the
transfer reaches. The same gigabyte then took 252 MB/s, from the command to a healthy replica. Each figure is from one run, and the
machine's load differed between them.

We have not measured mail's p99 during a paced rebuild on real nodes. Over a round trip of more than 4 ms the chunks do not grow.
