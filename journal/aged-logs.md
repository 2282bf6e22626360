# Logs that grew by small appends

> - **Problem.** Each digest left a row for each append, so an old mailbox's uncached logs took thousands of rows to read, mostly on an engine thread.
> - **Options.** Merge the rows, give more reads to the fetch threads, or cache more.
> - **Decision.** The digest merges small rows, 2 KiB at a time, into rows that keep their bytes inline. Such a log is read three to four times faster.

All figures are from builds at opt-level 2 on a busy machine, with three nodes and journals on tmpfs. They compare, and are not results.

## What it cost, and what merging gained

We gave 1,500 files 1,000 appends of 60 bytes each, about one in each digest, and restarted the cluster. One process then read some 300 random files a second, 8 KB at a time,
beside `bench mail --style write --rate 1667`. These are three runs in a row of each build, on eight cores, in µs. The builds did not alternate.

| | a row for each append | merged |
| --- | --- | --- |
| reading a file, p50 | 1,234; 770; 953 | 292; 313; 256 |
| p99 of write and fsync, alone | 233; 125; 239 | 882; 349; 341 |
| beside the reader | 523; 602; 901 | 999; 414; 487 |
| the ratio of those two | 2.2; 4.8; 3.8 | 1.1; 1.2; 1.4 |

We did not find out why the p99 alone was higher in the second set. Those writes are too large to merge anything, and a release build without merging gave 291 to 1,628 in other runs.

Dovecot appends 54 bytes to its list, 176 to its index log and 196 to its cache in a delivery. After some 600 deliveries at four a second, and a restart, one uncached read of each
through the mount took 783, 530 and 483 µs, and now takes 122, 175 and 187. About 100 of each is the call itself.

**A mailbox that is being filled quickly gains little.** With 64 mailboxes at 500 deliveries a second and `cache_mb = 64`, the engine thread spent 245 µs of a delivery in the store, and then 214. The digest
thread went from 102 to 110. That is one run each. Probably a digest there holds several appends, which make a blob, and the merged rows' tombstones have not been compacted yet.

## The design

A write of up to 512 bytes that reaches a multiple of 2 KiB merges the small rows before it. So the digest makes one short scan for every 10 to 40 of Dovecot's appends, rewrites each byte once, and keeps no state for that.

- **The result stays in its row.** As a blob it would cost a system call to read, lie far from its neighbours, and age to a slow disk. The format never limited an inline blob's length, so it is unchanged.
  A copy that imports such an extent does store it as a blob.
- **An overwrite trims an inline row.** Otherwise each part would repeat all 2 KiB.
- **The stamp is the latest of the parts'.** An export may resend 2.5 KB for it. Imports already allowed for that, since a digest joins adjacent writes.
- **A non-blocking read now pays for tombstones and long rows.** It could step over 128 tombstones for each of its 256 rows, and merging would have made that common.

Merging only up to 512 bytes needs no long rows, but would only halve those of the index log. We did not build it. Nor did we lower the effort of a non-blocking read, since more listings would then wait for a fetch.

## A second reading

It found no fault. It covered the order of a batch, lost ranges, resumed and logged exports, patches, packs, and release 0.3's reader, which was read and not run. New tests cover truncation, a crash, and the import of a damaged merged row.

Merging does widen one kind of damage. A bad byte now costs its copy up to 2.5 KB, where it cost one append. An importer keeps its own older part of such a row, if the source has its change log.
A source that is low on space has none. If the bad byte is then among the new ones, the importer's whole row reads as damaged, until the third copy repairs it.

## A wrong guess

We thought that the cache of file bytes was fixed at 16 MB. It is a 32nd of `cache_mb`. No share would hold the logs of a million mailboxes, so we left it.

## Open

A trace of context switches beside the reader, before merging, showed no long wait of the engine thread. The callers waited: one that yields while it polls stayed behind a replica's `warm` thread, or a compaction, for up to 6 ms.
Having `warm` yield or sleep after every 100 µs gave these p99s, with `cache_mb = 64`. They are too noisy to choose by, so we kept neither.

| | as it is | yields | sleeps |
| --- | --- | --- | --- |
| a row for each append | 2,043; 2,880; 2,648 | 1,610; 2,006; 792 | 837; 2,339; 1,422 |
| merged | 606; 327; 835 | 376; 336; 3,152 | 461; 428; 476 |
