# A thin copy stays thin until it is whole

## The problem

A thin copy, T, is often the best place for a dead server's copy, and in a cluster of four the only one. To fill it in we gave it a full seat, and let the rule for disks that have gone back do the rest.
So for the hours of that import T confirmed nothing, and the volume was worse off than before its repair began ([CR1, CR9](bugs/cr1-second-death-during-a-fill-in.md)).

## The options

| design | result |
| --- | --- |
| Prefer any other node to T | Not built. It does nothing for four nodes, or for a site of two. |
| Import everything again, and take records meanwhile | Not built. A copy cannot digest beside an import, so the journal would fill within seconds. |
| Build a second copy of the volume on T's node, and then swap | Not built. Every key, record and message names a copy by its volume alone. |
| Treat what is absent as damage, and let the repair fetch it | Not built. A repair pauses digestion for each patch, and a damaged copy means something to erasure, elections and `status`. |
| Lay a seeded export, with whole packs, over what is absent | Not built. It is the fastest from a slow disk, but it pins a snapshot on one source for hours, and the holds on packs belong to a staged import. |
| **Fetch patches, and lay them over what is absent** | Chosen. |

## The rules

1. An extent is absent only while no record after the horizon has touched it. So its bytes are the same at every position from the horizon to what T has digested, and a patch from any of those will do.
   The shared area checks that position against its own history, and writes only over what is still absent. Digestion never pauses, and a patch may be late or repeated.
2. The bytes go to their final place, so they age like any others. The absent rows are the record of progress, and nothing new is stored. After a restart T only searches its index again.
3. T asks the replica before the primary, and changes its source when one fails. Requests grow from 64 KB to 2 MB while they are answered quickly. Both ends pace them as a rebuild, and the answers take the connection for chunks.
   A source reads them on its thread for exports. At first it read them as it does a repair's, with the priority of callers, who would then have queued behind every fill-in for a slow disk.
4. Bytes that every full copy in reach has damaged become damaged blocks, as they would in an import. Otherwise one bad block would keep all later ones on two disks.
   A copy that is bare or unreadable does not count as having them damaged. The owner is not erased while any copy is damaged.
5. T stops asking while its space is *tight*, which is after ageing has begun and before the disk is low. A disk that is low could not stand in for a failed copy. After 10 s of that, `status` says so, and the planner takes any other node that it can.
6. When nothing is absent, T sets its horizon to zero, flushes that, and tells the primary, which makes the seat a full one. Until then the seat has its owner, who may return.
7. The planner repeats its order, and T stops 5 s after the last. So a takeover needs no state, and a change of plan no message.

Safety does not rest on rule 6's message. If T's disk goes back after it, T is a thin copy in a full seat, and takes no records as before.
So the model lets the seat change at any time, and has a new step for the old bytes. It fails if they come from a copy that has not reached the horizon.

## The simulator

`emberfs-sim --seats` follows a seat's whole life under the real planners, with their probes. A cluster has four or five nodes, or six or seven in three racks or sites. Domains are up to 60 ms apart each way, and the map up to 100 ms.
A node or a domain fails, for a while or for good. Once every seat is lent, chunks become slow, and one more fault comes at any moment or as a fill-in begins: a crash, a pause, a cut, an emptied, full or slow disk, damage, a reload, a handover or a drain.
No volume may then go 5 s without committing what it has. After the faults each must have three full copies within a minute, and with sites one in each.

Before the fix, and before any fault was aimed at a fill-in, 3 of the first 200 seeds failed, each with CR1. `--seats --unfinalized` still shows that.

After the fix we ran 8,500 seeds, on three builds, of which only the last 2,500 had the planner that probes its candidates. None broke either rule, lost a write or gave a wrong answer. Five failed otherwise, all with two domains 120 ms apart:

| seeds | what happened |
| --- | --- |
| 1322, 2354, 5205 | A call got a needless `EIO` about 4 s after the first fault. That is QS1, which is open. |
| 5254, 10953 | Making the files, or reading them back, went on steadily but took over the simulator's 20 s. The first never reached its faults. |

An earlier sweep met J15b: a far primary handed over by itself, its successor died 1.3 s later, and a call was charged for both. The scenario then counted that handover as an ordered one. An independent check took that out, since it let any call fail for as long as the first fault lasted. Seeds 1322 and 5205 still showed QS1.
It has no owner that returns without its slow disk, no disk that fills up with old bytes, and none of the operator's commands but a handover and a drain. It was not run against the code that had CR2 to CR6.

## What it costs

In case CR9 the third copy was whole 19 to 21 s after the death, of which 8 were the planner's wait. T took in 400 MB through a main disk of 300 MB, and never said that it was full. Those are three runs, on a busy machine, with slow disks in memory.

A source reads old bytes in the order of inodes, and a pack has them in the order of directories. So on a real slow disk a fill-in may take a seek for each file, where a rebuild on another node streams whole packs. We have not timed that.
At 100 seeks a second, a million old messages take three hours. Each patch also waits until T has digested as far as its source, so a node that digests slowly fills in slowly.

## An independent check

In eight runs on real nodes, 73 faults met a fill-in: kills, crashes, reloads, pauses, cuts, full, crawling and hung disks, power cuts, and short returns of the owner. Old mail was renamed, removed, truncated and overwritten meanwhile.
No call failed. With only T and one other copy left, T led, and every byte was right. One run found [an older bug](bugs/writeback-goes-back-on-a-full-disk.md). Damaged blocks and lost rows were not tried.

Two runs at version 5, beside release 0.6, lost nothing either. In one a second fault failed 28 calls, as it may before `finalize`. Over a link of 8 Mbit/s an import from 0.6 stalled after 4 MB, whichever release took it in. From this release it went on, at about a third of the link's speed or less.
