# A check of logged backups, purges, splices and the cleaner

The review had written none of this code. It was read first, and release builds were then run. The machine had a load of about 150 on 32 processors, so no time here is a measurement.

## Found and fixed

**A lock passed for a shared history.** We stopped a cluster and copied its disks. We then made a file, locked another, and took a backup. After putting the copies back, we did the same with a second name.
In 8 of 8 volumes, the restore had the first file and lacked the second. Without the lock none did, and none does since the fix. A [logged backup](../logged-backups.md) trusted any inode with its parent's version and `ctime`,
but the lease that comes with a lock changes only the version. The test is `a_lock_at_the_same_position`.

**Two bad tables cost a node its whole store.** A [splice](../splicing.md) mended the table that was known. If opening then met a second, the start failed as damaged, at which a daemon sets its store aside.
The draft is now opened before it replaces the index, which is copied if that fails. This was shown on a real store, and not on a node. The test is `a_second_bad_table`.

## Found and left

That test's repair fetches over 300 KB for two places of damage. By reading, `first_after_gap` can seek past the second place, and then reads back only as far as that. The sound rows in between count as lost, and come from the peers.
Release 0.3 searches in the same way. This was [fixed later](../splicing.md#the-end-of-a-gap).

## Held

| subject | what was done | result |
| --- | --- | --- |
| Logged backups | 53 rounds of random changes of 21 kinds. Among them were kills of one node and of all, handovers, absences of over two journals, ageing, erasures, `undelete`, `prune`, a removed file held open, writes and kills during a backup, and 3,000 changes to outrun the log. | Each restore equalled the mount, which equalled a local mirror. To judge by their ranged reads, 36 backups used the log. |
| A purge | Release 0.3 began the chain. All three nodes were killed at each of the purge's seven writes to the repository. | Every kept backup gave the others' files and none of the erased. `verify` passed, and so did the next backup and `prune`. The purge uploaded 2.2 of 21 MB. |
| A splice with packs | A store on ext4 was killed before each of its 89 syncs, renames, unlinks and copies. It was reopened as it was, from what had reached the disk, and from that after a commit of ext4's journal. | Each time it knew of its lost rows, and was whole after a repair of 51 KB. |
| Rebuilds | Four drains beside random changes, two with packs. The new node was killed three times and the source twice, and the volume was told to move twice. | `fsck` passed, and the new copy, made primary, equalled the mirror. |
| A burst with expunges | Three runs of 50 s, on disks of 900 MB with 200 or 480 MB of live mail | Writers were slowed, and the disks stayed under 79%. No call failed, no file was wrong, and `fsck` passed. The longest delivery took 3.1 s. |
| O13 | Homes moved among three volumes, between their single backups. Three more volumes were emptied and removed. | 20 restores lacked nothing. With `--skip-backup`, one lost a home. |
| O17 | A write of the catalog stalled for 4 s among eight backups, and listings then showed nothing. With a directory, a node was frozen during eight runs. | No entry was undone, and 9 of 9 volumes were restored. Without conditional writes, 4 were. |
| O18 | The trash filled small disks to 85%, three times. | Each backup succeeded. |
| W7 | A copy imported after a kill, a pause, a cut, a full disk and a lost store, and beside a handover and the primary's restart. | In 23 samples, no `status` said that every copy was in sync. |

**A disk with 75% of live mail.** After 7 of its 36 GiB had been replaced at 200 MB/s, it was 89% full. A backup succeeded while 3 GiB more were, and the disk reached 95%. The cleaner of ae5a5603 gave the same three results.

**A returning replica** of 600,000 files was in sync after 8.4 s, beside 60 MB/s of mail. In an earlier run, which shared its processors with other clusters, it kept falling behind for all of 40 s.

## A second reading of the two fixes

Somebody who had written neither read both, and found no fault. A regular file's lock is the only change that gives an inode with a name a version without a `ctime`.

| subject | what was done | result |
| --- | --- | --- |
| A shared history | A cluster of 48 volumes went back in time. Each volume got different changes in the two histories, of nine kinds. Both ended in the same calls, of 13 kinds that change little or nothing, such as locks. Half used the library, and half another node. | All 96 restores equalled the mount. In 14 volumes the two backups had the same position. There was no control without the fix. |
| Several bad tables | A real node with 90,000 files had two or three bytes flipped in each of one, two and again two tables, whose spares were removed. | One splice, two splices, and a whole copy. The node kept its store, `fsck` passed, and as primary it gave every file. The last repair fetched 12 MB for six gaps, which we did not trace. |

## Not tried

A burst that fills a disk with segments of the full size, and a purge of mail in packs. The checks of O18 and W7 had no control.
