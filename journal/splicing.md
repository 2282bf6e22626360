# Splicing a damaged index

> - **Problem.** One bad block had the whole index [copied](damage.md#rocksdb). For 300 GB that is about 46 minutes without the node's copies, and as much room again.
> - **Decision.** Drop the damaged table, and write the readable rows among its keys again.
> - **Its number.** With 31 million files and 7 GB of index on tmpfs, the splice took 0.7 s. The copies were back 2.3 and 2.7 s after the bad read, in two runs.

## The options

| question | option | verdict |
| --- | --- | --- |
| Which table? | Read them all. | That takes minutes. |
| | Take its name from RocksDB's error. | Chosen. Without a name, the index is copied as before. |
| A crash halfway | An intent file, and steps that can be repeated | Dropping a table uncovers old rows, so a start that missed the intent would serve them. |
| | A draft of hard links, which is then exchanged with the index | Chosen. The whole copy ends in the same way. |
| The live bytes of packs | Count all again. | It reads the whole index. |
| | Count those of the volumes that have lost extents. | Chosen. A pack belongs to one volume. |
| Those of segments | Find the lost blobs in the summaries. | A log file has blobs in thousands of segments. |
| | Leave the counts too high, until no row names the segment. | Chosen. Without that last step, an erasure's round would never end. |

## What is still copied

RocksDB drops no table of level 0, and such a table spans all keys anyway. It has a full spare copy unless the disk is short of room, and restoring that is now all that happens.
Lost rows that count space need the whole count. A disk that rots everywhere would cost a restart for each table, so the fifth splice in a series becomes a copy.

## The end of a gap

RocksDB does not say which keys a bad block held. We sought in growing strides until a seek succeeded, and then read backward. A stride could pass a second bad block, and the sound rows between the two were then lost too: 72 in the first seed of `bad_blocks_cost_only_their_own_rows`.
But an error names its table and block. So a binary search of the keys, for the first at which that error changes, finds the next block in at most 192 seeks. The strides remain for over 16 bad blocks in a row.

## What is not tested

No test cuts the power during a splice. `a_half_spliced_index_never_serves` builds the states on either side of the exchange by hand. [A check](checks/logged-backups-and-splices.md) cut it once, at each step.
