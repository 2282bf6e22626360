# Cleaning segments

**Problem.** To empty a segment, the cleaner walked every extent row of the node, and it left a segment
alone until half of it was garbage. Its cost grew with the store, and the disk could hold twice the live data.
**Options.** Keep the walk; a reverse index with a row per blob; headers inside the segment; or a summary
per segment in the index.
**Decision.** Summaries in the index, and clean the emptiest segment whenever garbage exceeds 3/8 of the
live data. Cleaning then reads under 1.5 bytes for each that it moves, with or without 100,000 other files
(`rocks/tests/cleaning.rs`).

## The options

Only the summaries were built. The others were rejected by argument.

| | cost of emptying a segment | cost to digestion | why not |
| --- | --- | --- | --- |
| Walk every extent | all rows of the node | none | A node with 150 GB of mail has about 33 million extents. To pay for a walk, it had to wait until a sixteenth of the store could be freed. |
| A row per blob | its live blobs | a second put and delete per extent | It doubles the rows that RocksDB compacts. |
| Headers in the segment, as in Sprite LFS | its blobs | a few bytes | They need checksums of their own, and one damaged header would hide the blobs after it. |
| **A summary in the index** | its blobs, live or not | one row per batch | |

A summary row lists the volume, inode and byte range of each blob in a batch. It commits atomically with
the batch, and it is never updated. That is enough because bytes never move to another offset or file:
whatever still points into a blob lies within that range. The cleaner makes one seek for each entry.

## When to clean

The old rule looked at each segment alone, so the total was unbounded up to twice the live data. The new
rule looks at the total. A limit of 3/8 leaves room, within 1.6 times the live data, for the index, the open
segment and segments that wait to be deleted.

A segment that cannot be emptied, because it holds a damaged file or a staged import, is passed over for
five seconds. Without that, always taking the emptiest would retry it for ever and clean nothing else.

## Dead bytes that must go

A segment with little garbage is never cleaned, and the index's bottom level is never compacted, so an erased user's mail could stay for good.
Rewriting both every month would cost every node, whether or not anybody is erased. So a [round](../crates/io/rocks/src/expiry.rs) runs only on request, and requests share rounds.
The change log is not trimmed for this, although it has names, since a copy that is behind may need it to keep the last sound version of a block.
