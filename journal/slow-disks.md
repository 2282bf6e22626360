# Slow disks: failing alone, and rebuilding from whole packs

> - **Problem.** A server has twelve hard disks, and a fleet loses one most days. A hung disk must not hold up its node, and a dead
>   server's 100 TB took four days to rebuild, one copy at a time on each primary.
> - **Options.** Threads or processes for the disks. Treat a copy without its disk as damaged, or give it a condition of its own. Send packs over a
>   connection of their own, or inside the export.
> - **Decision.** A process for each disk, the condition *bare*, and packs inside the export.

[packs.md](packs.md) has the store's side. Nothing here ran on a real hard disk. `emberfs dev` emulates seeks, but not a transfer rate.

## A process for each disk

A process cannot end while one of its threads is stuck in the kernel, so a hung disk would have kept the daemon from being reloaded. A child makes the calls instead, and the daemon only waits on sockets.
The first design said that a disk is unavailable once it completes nothing for 2 s. Taken literally, that had these holes:

| hole | now |
| --- | --- |
| Syncing a pack of 1 GiB completes nothing for several seconds. | A pack is synced every 8 MiB. |
| A disk retries a bad sector for 7 s. The caller has left by then, so the block is never called damaged, and never repaired. | The process remembers such reads, and fails them at once the next time. |
| A daemon that was paused finds that 2 s have passed. | Callers count their own ticks of 100 ms. |
| A removal that has timed out may still happen, after a seed has written that pack again. | The disk stays unavailable until every abandoned call has ended. |
| An idle disk is given no call, so its death goes unnoticed. | The label is read past the cache once a second. |
| A dead disk gives `EIO` or `ENOENT` for everything. | An error counts against a pack only if the label can still be read. |

The first design also labelled the directories of `cold_dirs` at a reload. A mount point without its disk would then have filled the root file system. Only `emberfs disk add` writes a label.
The label does not name the store, since no unknown pack is ever deleted unasked.

## Bare copies

A copy without its disk was to report the existing condition *damaged*. But a damaged replica counts as in sync, so `ok-to-stop` would have allowed a second copy to go, and the planner would
not have replaced it. A primary with few damaged blocks does not hand over, and never to another damaged copy. So *bare* ranks between *incomplete* and *damaged*.

With no other node to take it, a bare copy was to import everything again beside itself. It cannot digest meanwhile, so it would have filled the node's journal or stopped acknowledging for hours.
It is repaired in place instead, which erases nothing. That takes a seek for each file, about a day for 1 TB, and waits for the operator.

The planner had never needed to exclude the leaving node, which was always dead or drained. It chose a bare copy's own node as the substitute. Our unit test had eight nodes, and passed by luck.

One case is left. If a site is lost, and the only sound copy is so far behind that it needs aged bytes, the bare one cannot bring it up to date, and the volume stops.

## Seeding

[rebuilds.md](rebuilds.md) has since moved the bytes off the engine threads, and made a seed resume.

The first design sent packs over a connection of their own before the replacement began, and paused the source's lap. We send them as the first chunks of the ordinary export. Its snapshot keeps them, so
no pause is needed, and flow control, resending, pacing and the progress in `status` all apply as they are. The price is that the bytes pass through an engine thread, and that the snapshot lives for hours.

We first checked only the hash of the bytes that arrived, to spare the disk. But the old copy is erased on the strength of the new one, so a seeded pack is now read back like any other.

Packs that have arrived are kept for two hours, across restarts. That helps only if the next import has the same source, since each copy writes packs of its own. So a change of primary starts a seed afresh.

Rebuilding all copies at once made cancelling necessary. Otherwise a server that was away for eleven minutes would have had all of its 100 TB moved.

## Results

These are single runs of the quick build, with four nodes on tmpfs and on eight cores of a busy machine. The time is from `node drain` until it returns.

| the copy | MB/s |
| --- | --- |
| 1 GB in files of 4 MB, without slow disks | 771 |
| 2 GB in files of 133 KB, without slow disks | 234; 720 |
| the same in packs, with seeks of 10 ms, seeded without reading back | 304; 362 |
| the same with reading back | 265 |
| 0.7 GB of those, file by file, for 20 s | 11 |

We do not know why one run gave 234.

Beside 1,667 deliveries a second on the same nodes, the pacer stayed near its floor:

| the copy | MB/s | mail's p99 in ms: before, during, after |
| --- | --- | --- |
| without slow disks | 77 | 2.7, 2.2, 1.4 |
| seeded | 34 | 1.4, 3.2, 1.0 |
| seeded and read back, with the disks' processes at nice 5 | 64; 60 | 0.64, 0.94, 0.83; 2.1, 1.4, 0.85 |

That does not show mail's p99 within 1.2 times its usual, since the usual varied by more. We expect that the same noise kept the pacer low: it halves the rate in any second that looks bad.

The simulator's `--packs` passed 1,500 seeds with bare copies and seeding. One run of `emberfs check` kept every promise over 182,000 calls, while contents aged and slow disks were killed or hung.
