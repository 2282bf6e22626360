# One budget for a node's digest thread, and one for its records

> - **Problem.** Each volume had its own limits, but the digest thread, the journal and the memory are the node's. With 96 copies, lagging digestion failed small mail (LM4) and starved new copies (TH12).
> - **Decision.** The volumes share one budget for queued digests. Repairs get half of the thread's time. A primary's tail and the history count against one budget of memory.
> - **Result.** Case LM4 has no error, where it had 600 to 860. Beside lagging digestion a copy of 200 MB is made in 8.5 s. Before, 0.9 MB of it arrived in 36 s.

All figures are from single runs on six cores of a very busy machine. The old build was a release build, and the new one was not.

## Digests

A volume has one digest queued at a time, and that had up to 8 MiB. So a round of 96 could be three journals. The journal is a ring, and frees nothing before a round and a checkpoint have ended.

| option | verdict |
| --- | --- |
| The shared area takes the digest with the oldest record first. | Not built. A checkpoint would have to pass earlier jobs, or else it makes the order first come, first served again. And the simulators would not run that code. |
| Each volume digests the same fraction of its backlog. | Not built. An old burst shrinks only geometrically, and holds the ring's end meanwhile. A light volume waits as long as a heavy one. |
| Equal shares of 8 MiB | Not built alone. If one volume's burst is the oldest data, the ring's end moves at a 96th of the disk's speed. |
| **Equal shares, but half for the volume with the oldest record** | Chosen. A lone volume digests as before. |

A share has at least 32 KiB. So with over 256 busy copies a round grows again, by that much for each.

## Repairs

Imports, exports, repairs and erasures have a second queue. Each queue gets half of the time while both have work, and a copy's jobs keep their order.
We share time and not bytes, since a byte of small rows costs many times what a byte of contents does. The pacer still decides how much of its half a transfer uses.

In case TH12, 64 processes deliver to 32 volumes whose nodes digest 8 MiB/s, while another volume is moved. The two changes were not measured one by one.

| | the new copy | deliveries | the longest call |
| --- | --- | --- | --- |
| before | 0.9 MB in 36 s | 11,576 | 3.4 s |
| after | 210 MB in 8.5 s | 10,503 | 1.0 s |

The check had blamed the importer. But an export's request for its next chunk passed through the exporter's queue too, although it depends on no digest.
We had also meant to size chunks from the floor. That was not needed here, and it would delay mail on a slow link.

In case LM2 the nodes lack processors, and all 32 seats were taken about 14 s after the death. That is still only 5 MB/s, in transfers of about 1 MB, of which the planner starts four at a time.

## Memory

| with a journal of 64 MB, and digestion at 1 MiB/s | the journal's fill | the primary's heap | a replica's |
| --- | --- | --- | --- |
| at rest | 0 | 27 MB | 26 MB |
| files of one byte | 0.44 | 274 to 336 MB | 75 to 145 MB |
| appends of one byte | 0.5 | 150 to 210 MB | 72 to 114 MB |

A primary's tail has a tree node, an inode, a name and five queued changes for each such file, or about 3 KB. Nothing counted those. Now each undigested record of a primary counts 1.5 KB,
and writers are slowed from half of `journal_mb`, or 32 MB at least. They are never stopped for it. With files of one byte the primary's heap then peaked at 133 MB, although that run had three cores and made 40% fewer files.
The history for absent copies came on top of the undigested records, and now gets what they leave.

**What is not solved (FL3).** With a replica dead, a history of 127 MB took about 175 MB on a replica, and 230 to 250 on the primary. Size classes and each record's handles explain a sixth more, and not the rest.
Keeping mimalloc's full pages with their thread changed nothing. Letting any thread reclaim a page when it frees a block saved 35 MB on the primary in one run, which is too little evidence.
Counting history at its true cost would meet the manual's figure, but a returning replica would then need a snapshot after half as long.

## Removing a large file

A file's removal is one batch, which reads all its extents. With a million of them in the cache, that took the digest thread 0.3 s. A default journal absorbs about 3 s of a server's peak before it slows anyone.
So it takes ten million extents to be noticed, and we left it.

## Making digestion cheaper

We had expected the fixed cost of 2,000 small digests a second to dominate, and meant to digest less often. A profile of the digest thread shows nothing of the kind.
It used 0.085 cores for 18 MB/s, and no function had over 6%: allocation, copying, checksums, the memtable and the page cache come first.
Flushes, compactions and checkpoints added 0.014 cores and 1.7 MB/s, on a young store. So the interval stays at 50 ms.

## An independent check

Cases LM3, LM4 and RD5 passed. So did LM4's load on 300 volumes with a journal of 64 MB, where the longest call took 4.2 s, and messages of one byte on disks that digest 2 MiB/s.
When all three disks lost their last byte under 16 writers with the library, those got only `ENOSPC`, and nobody was fenced. Each was a single run. A reading of the two queues found no job that passes one that it must follow.
