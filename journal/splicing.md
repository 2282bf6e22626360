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

## What is not tested

No test cuts the power during a splice. [A check](checks/logged-backups-and-splices.md) did so once, at each step.
