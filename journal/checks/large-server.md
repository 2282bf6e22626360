# A server with 5 and 50 million files

> - **Problem.** Our largest node had 31 million files, on eight busy cores, and no catch-up had run beyond 5 million.
> - **Method.** `scripts/large-server` ran once on the release build of 495c22b1, with 32 processors and 128 GiB. One cluster grew from 5 to 50 million files.
> - **Result.** Start, takeover, the heap and mail's p99 hardly grew, and a catch-up took 17.8 s. Backups miss their targets. [The manual](../scale-figures.md#a-large-server) has the table.

## The run

The last column is the time for which the machine's 32 processors, taken together, waited for their host.

| steps, in order | seconds | | waited, s |
| --- | --- | --- | --- |
| fill to 5 million; start, takeover, backup, mail, cold, damage | 224 | The fill made 68,000 files a second, and 52 tables. | 4 |
| fill to 25 million | 376 | 57,000 a second; 306 tables | 102 |
| fill to 50 million | 501 | 53,000 a second; 588 tables; 16 GiB of tmpfs | 20 |
| start, takeover, backup, mail, cold | 90 | | 0.6 |
| catch-up | 372 | 3,103 fsynced writes a second; heaps of 1,466, 924 and 843 MiB; 49 GiB of tmpfs | 35 |
| damage, and mail again | 69 | p99 of 3.62 ms, 4.29 beside full backups, and then 3.33 | 26 |

## What is unexplained

None of these was traced, and the nodes' logs were not kept.

- **One small backup of four cost as much as a full one.** Its time suggests a [whole scan](../logged-backups.md).
- **A full backup read 670 bytes a file,** against 179 in the earlier run. The count includes the scrub, the cleaner and compactions.
- **Mail's p99 beside full backups was 3.5 ms,** against 2.5 before backups were confined to a quarter of the processors. It also stayed at four to five times its usual just after them. Both sizes showed that, on a quiet host.
- **Mail's p99 was 3.6 ms with no backup,** after the catch-up and the splice. The busy host and leftover background work could each cause that.
- **`damage` had not ended after 60 s at 5 million files,** when we stopped it. The script reported no wrong contents, and the node's last warning was a routine one at its start. The read may never have met the spoilt block, but we did not rule out a stuck node.

## Compactions

To rule out a regression, two builds each ran the server's load four times for 6 s, on a million files. The load removes its mail after each turn. The host was somewhat busy.

| p99 in ms, and seconds of processor time for compactions | first turn | second | beside full backups | after them |
| --- | --- | --- | --- | --- |
| 7ee82d75 | 0.57; 0.3 | 0.64; 3.6 | 1.94; 2.0 | 3.45; 5.3 |
| 495c22b1 | 0.49; under 0.3 | 1.49; 2.6 | 2.92; 4.8 | 1.00; 4.9 |

Both builds have slow turns with no backup, and compactions are then the largest background work. Callers probably [yield to them](../rebuilds.md#a-yield-is-not-a-sleep), which we did not trace.
The next step is to confine them like a rebuild's threads.

## A small repeat

With one volume of 300,000 files, none of 12 small backups read over 1.4 MB, and two `damage` steps both ended. The second one's rebuild reported no gaps, and the node met another bad block at its next start.
The script spoils every copy of a name in a table, so that rebuild seems to have left one behind. The node rebuilt its index again, and `fsck` then found that all three copies agreed.
Meanwhile `emberfs dev` twice said that the node "did not start", since its daemon restarted itself before the cluster was ready. The third try worked. We saw this once, and did not try an older build.

## The earlier runs

These are single runs on eight cores of a busy machine. The larger fill was stopped at 31 million files. **The last column is extrapolated**, to 100 TB in 96 copies.

| files on a node | 5 million | 31 million | 720 million |
| --- | --- | --- | --- |
| the index | 1.2 GB | 7.1 GB | 160 GB, or 300 with real messages' extents |
| from a killed node's start until it is healthy | 0.33 s | 0.33 s | seconds, to open 10,000 tables |
| from the primary's death to an fsync in every volume | 3.02 s | 3.01 s | the same |
| a read in a Maildir that is not cached: p50, p99 | 0.7, 3.4 ms | 0.8, 2.3 ms | the same, and three or four reads of the SSD |
| a delivery to one: p50, p99 | 0.7, 2.5 ms | 0.8, 2.8 ms | likewise |
| a delivery to a cached one: p50, p99 | 0.24, 0.58 ms | 0.16, 0.35 ms | the same |
| the primary's heap after mail and backups, with 768 MiB configured | 806 MiB | 747 MiB | about the same |
| a backup of a volume of 1.4 million files: full | | 4.0 s, reading 253 MB | an hour at `rate_mb`, or a day from a slow disk |
| the same after ten deliveries | | 0.24 s, reading 2.0 MB | 0.3% of the volume for each hour since the last, to check old objects |
| from a bad block of the index until the copies are back | 0.8 s | 2.7 s | seconds |

With only 158,000 files in the volume, the small backups read 1.1 and 10.8 MB, against 26 for a full one. Each checks at least one old object, of up to 8 MiB.

On an idle machine with 32 processors, ff418afa held 5 million files under a server's whole load, in one run. A replica that was away for five minutes received 4.9 GB and was in sync after **16 s**, where the target is 20.
Mail's p99 was **2.5 ms** beside full backups of these tiny files, against 0.75 before and 0.54 after, where the target is 1.2 times. That predates [the confinement](../../docs/scale.md#rebuilds) of backups.
While it was being filled flat out with a replica down, the primary's heap was 2.2 GiB.
