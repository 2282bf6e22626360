# Packs: old contents on slow disks

> - **Problem.** A mail server holds 100 TB on twelve disks that each make 100 seeks a second, and any of
>   which can hang. The shared area was one directory on one disk.
> - **Options.** An index for each disk or copy; moving whole segments; or rewriting old contents into
>   packs, sorted by folder, under the one index.
> - **Decision.** Packs. Only a snapshot can read one, so no commit, digest or checkpoint can wait for a slow disk.
> - **Its number.** A folder of 320 messages takes 1 to 7 seeks. In moved segments it would take 317.

## The options

| option | outcome |
| --- | --- |
| An index for each copy | A checkpoint took 384 syncs in place of 4, and the journal's p99 went from 0.6 ms to between 0.9 and 2.2. |
| An index for each disk | It did the p99 no harm, but it multiplies checkpoints and space levels, and needs a migration. All twelve would still be lost with the journal. |
| Move closed segments | A segment mixes every copy, so one dead disk would cost all of them. A folder took 317 seeks in a model. |
| Compress | zstd saved 25% of base64, and nothing of mail that Dovecot has compressed. |
| Packs of one copy, sorted by folder | Chosen. An extent's row keeps its format, so stores without packs need no migration. |

[`cold/mod.rs`](../crates/core/store/src/cold/mod.rs) has the five rules, and [`repack.rs`](../crates/core/store/src/cold/repack.rs) the one routine that writes packs.

## Holes in the first design

The design was read against the code before it was built. The first table could have lost data, or leaked it for good.

| the design | what would have happened | what we built |
| --- | --- | --- |
| A pack is a segment whose number has the top bit set. | A rebuild of the index counts every address as a segment, and the next segment is the greatest plus one. New mail would have been written under a pack's number. | Packs have rows and counts of their own, in a layer over the medium. |
| A pack's row is added after the file is written. Unknown packs are deleted once the copy is sound. | Every crash leaves unknown packs, so deleting them is routine. But an old index, once it has caught up, would delete the packs of the real one. | The row is durable before the file exists, and stays until the file is gone. So a crash leaves no unknown pack, and none is ever deleted unasked. It costs a flush for each repack. |
| A repack stores a *held* flag. | Nothing ends the hold after a crash. | A repack's hold is in memory. Only packs that come whole from another node have the stored flag. |
| Nothing was said of lost rows of packs. | One bad block of the index would have cut off some sixty packs, and the next expunge in one would have stopped the store. | A rebuild counts packs afresh from the extents, and a pack without a row is looked for on every disk. |
| A bare copy answers a request for a patch with what it can read. | An empty patch means "I lack it too". Reads then fail at once, and a former copy, perhaps the last sound one, may be erased. | It gives no answer. |
| On three nodes, a copy with a dead disk imports from index 0. | A source's damaged block would replace a sound one on a disk that was only unmounted. | The extents of lost packs are repaired as damaged blocks. That replaces bytes only with verified ones, and erases nothing. |

These would have stalled a node, or missed a target.

| the design | what would have happened | what we built |
| --- | --- | --- |
| Cold bytes are fetched before a repair, and passed in its job. | A patch must be applied at one exact position, so digestion would have waited for the slow disk after all. | A suspect cold block is taken for damaged, unread. Replacing a sound one does no harm. Only the chunks of an import wait, and only those of that copy. |
| A patch has up to 4 MB. | Of small cold files that is 1,000 seeks, or 10 s. The asker gives up after 2 s at most, and would never have got one. | A patch or a chunk ends after 16 seeks. |
| `fsck` compares cold bytes only with `--deep`. | Each node ages other files, so sound copies would have had different hashes. | It hashes everything, and the cold files in the order of the disk. The sums do not depend on the order. |
| Files age by the time of their last write. | Mail servers and migrations set `mtime`. A file dated next year would never age, and no segment would be emptied. | The older half of the segments ages. Files that have been written since stay, unless space is short. |
| A full disk only stops ageing. | Its copies would fill the SSD, and stop every copy on the node. And the lap needs room to give any back. | A copy spills over to another disk. Ageing leaves a twentieth of each disk free. |
| A folder takes a seek for each ageing since the lap, "typically two to eight". | A small SSD ages many times a day. | A bin with more than six generations is merged at once. |
| A folder lies together, so it takes one seek. | `readdir` returns names in the order of their hashes, and other clients' reads come in between. | Reads take windows of 256 KiB to 16 MiB. |
| The lap rewrites the files of one bin. | Mail moves from `new` to `cur`, and between folders. Its old pack would never be emptied. | A turn empties the bin's packs, and also gathers the files that have moved into the bin. |

Three parts of the design turned out to be needless. A pack's row says when it was written, so the lap needs no stored position beside that.
Each pack names its disk, so a copy needs no row for one. And a snapshot already keeps only what it can reach, so a cold read takes a snapshot, and needs no pins of its own.

A move between disks is a repack too. Copying whole packs would spare the index its writes, but would need a second protocol for a pack that is on two disks.

## Wrong guesses

**The cleaner would leave ageing alone.** Copies age one after another, and every segment has some of each. So half way through, all the old segments are mostly garbage, and the cleaner
moves what is left of them to new segments. It now skips the segments that are ageing while a tenth of the disk is available.

**A merge may spare the largest generation.** If that is not the oldest, the merged one has mail from before and after it, and is visited twice. That gave 8 seeks. Now only the oldest is spared.

**Packs are immutable, so what has been read ahead is never stale.** A misread is. In the simulator (`--packs`, seed 748) a block failed on every copy for a while, and went on failing from memory.
A failed checksum now drops the pack's windows.

**Bytes that are gone can stay unavailable until they are repaired.** If no copy has them, every export then fails for ever. With two copies lost and a pack missing from the third, the volume stayed down
even after `accept-loss`, with all its other mail (4 of 800 seeds of `--packs --harsh`). What is known to be gone, and has been asked for in vain, now reads as damaged.

## Seeks

[`seeks.rs`](../crates/core/store/tests/packs/seeks.rs) counts them on a disk in memory. A read that begins within 200 KiB after the last is no seek.

| a folder of 320 messages | in the order of delivery | in random order, worst of 20 |
| --- | --- | --- |
| 4 KB each, in one piece | 1 | 4 |
| 30 KB | 1 | 5 |
| 133 KB | 1 | 7 |
| 4 KB, aged 20 times in five days, worst | 7 | not counted |

Without windows, nearly every message in the last column is a seek. Random reads that fall near each other would be given large windows for nothing, so only hits earn credit for those.
2,000 random reads of 60 KB within one pack then took 1,890 seeks and read 690 MB, which costs 9% more of a disk's time than reading exactly.

## On real nodes

These are single runs of three nodes on a very busy machine, with a build at `opt-level` 2 and all disks on tmpfs. 32 folders of 320 messages, 323 MiB in all, were written in turn through the mount.

| | |
| --- | --- |
| Seeks for a folder of 4, 30 or 133 KB messages, through the mount, after a restart | 1 in the order of delivery; 1 to 6 in the order of `readdir`. They were counted by their delay, with `--seek-ms 200`. |
| `disk age`, with no seek time | 2.0 s |
| `fsck`; `disk drain`, with seeks of 10 ms | 3.5 s; 4.5 s |
| `disk replace`, likewise | 13.7 s, or 25 MB/s. A terabyte would take half a day, or more with a seek for each message. |
| p99 of write and fsync at 1,667 a second, in four alternating runs of 2 s: quiet; while all three nodes age | 0.83, 0.59, 1.18, 2.89 ms; 0.58, 1.82, 2.19, 2.39 ms. The noise is larger than the target's 20%, so this decides nothing. |

`emberfs check` found every promise kept over 392,000 calls and one of each of its faults, while each node was told to age everything once a second.

## Limits

- A folder takes more than eight seeks if it is read in random order and is either in several large generations or larger than about 64 MB.
- A block that no copy can repair keeps its whole pack on the disk, dead bytes included, until its file is removed.
- A snapshot keeps the dead packs of all copies, and not only its own.
- An import that is staged cannot age until it is put in place.
- Nothing moves contents back to the SSD, so the last slow disk of a node cannot be drained.
- Nothing here has run on a rotating disk.
