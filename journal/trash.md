# The trash, and sets of backups

## The problem

A move between volumes is a copy and a removal. A file that was made after one backup of its source, and moved before the next, was in no backup until its destination's next
([O13d](bugs/o13d-moved-mail-is-in-no-backup.md)). A restore guessed at moves by comparing indexes, and could not tell a moved link from a rename ([W5](bugs/w5-moved-hard-link-is-dropped.md)).
It also guessed which volumes a rebuilt cluster had ([W1](bugs/w1-rebuilt-cluster-revives-volumes.md)). And undoing an `rm` took a restore, which lacked up to an hour of mail.

## Options

| option | outcome |
| --- | --- |
| Hold all removals while the snapshots are taken. | Built earlier. It failed with 40 volumes of 3 MiB, and one frozen node stalled every `unlink` for 2 s. |
| A causal cut through all volumes. | Not built. Every volume must keep a snapshot until its turn, and a move that one machine copies and another removes still escapes. |
| Snapshots by shadow inodes. | Not built. It changes digests, exports, repairs and full disks together. |
| Rename a last link into a hidden directory for each hour. | Not built. It misses the removal of one of several links, which is W5. The old name and parent need an attribute, and so a second inode. Names come in hash order, so the oldest cannot be found. |
| Append each removal to a hidden log. | Chosen. |

The log is a file, so the store, exports and the format of a backup's index are unchanged. Its end is in a metadata entry, so an `unlink` reads nothing more.

A removed file first becomes an ordinary orphan, and is hidden only where it would have been reclaimed. Releasing its quota in the `unlink` itself would have let a process write without limit to a file that it had removed.
So the quota is released exactly as it is without a trash, and the model test gives the same answers with one.

The log never changes. A hidden file records the offset of the removal that keeps it, so a file that is brought back and removed again is not purged with its first removal.

A file that `rename` replaces is not kept, since Dovecot rewrites its indexes that way. The exception is a file that has already lost a name, to which the log refers.

A trial with Dovecot changed `undelete`. It had also brought back `mailboxes.lock` and that lock's temporary name, so an empty file now returns only with its directory.
And Dovecot showed only one of two returned messages. While `dovecot-uidlist` still has their old numbers, it renumbers one each time that it looks, so the manual asks for `doveadm force-resync`.

## Which removals a restore takes

It must take each removal that followed another volume's snapshot. A backup's date is later than its snapshot, so the manifest now also has the latest time that the primary had put in the snapshot.
For scheduled backups the restore goes back a minute further, for clocks and for leased writes. That margin would have brought back mail that was removed just before a `backup run`.
So that command marks every volume's log before it gives the first order, and a restore of one run's backups compares no clocks.

## Where the backups lack the trash

The first version removed the comparison of indexes, and only warned. So backups of release 0.3, and of any cluster at version 2, no longer gave back moved files, although they held them.
The comparison is back for every case in which the removals are incomplete, which includes a pruned backup and a shortage of space. It now compares each backup with the next, and not with the last,
so a file that the next one's trash has is not restored twice. `backup run` takes its two rounds again if a volume cannot be marked.

## Sets

The manifest of a volume with others below it lists those volumes, from the map, each with its newest backup. A separate object for each set would have needed its own catalog and its own retention,
and a leader for the schedule. This way the schedule and the command share the code. Volumes that are backed up without any volume above them form no set.

A restore fails if the newest set names a backup that has gone without a trace. It leaves out another cluster's volume that the set lacks (case W1f).
Taken strictly, that would drop every volume when a new, empty cluster is backed up before its restore, and would fail case W1g. So an empty directory on the way counts as waiting for the volume.
`volume remove` also leaves an empty directory, which is why the records in `restores/` stay.

## Reading old objects in turn

Each backup used to download all of its parent. It now reads the share that is due in a lap of 14 days, at least 16 MiB, and whatever has been reported. Damage can thus spoil up to 14 days of backups of one file before it is replaced.
Only `verify` finds it sooner. A backup still scans the volume's whole index.

## Cost

A process on the primary removed 10,000 files of 2,000 bytes through the library, alternately in a volume without a trash and in one that kept files for a second. Three nodes ran on tmpfs, in the development build.
The machine was very busy, with a load of about 100, so compare the rows and do not trust the values. Processor time is for all three nodes, and includes reclaiming and purging.

| µs for each file, four runs | without | with |
| --- | --- | --- |
| `unlink`, median | 14.5, 15.5, 19.3, 21.2 | 22.3, 18.4, 24.4, 24.2 |
| `unlink`, p99 | 143, 247, 194, 585 | 793, 284, 430, 521 |
| threads named `engine` | 32, 32, 35, 45 | 47, 39, 50, 60 |
| threads named `emberfs` | 59, 63, 57, 57 | 94, 68, 82, 60 |
| digest threads | 50, 44, 54, 51 | 63, 63, 64, 72 |

So an `unlink` takes 3 to 8 µs longer, and the whole removal about a third more processor time. A write and an fsync do nothing more.
The disks hold an interval's removed files. Mail that arrives and is removed between two backups is now uploaded, and stays in the repository for as long as that backup does.

## What remains

- A volume's trash goes with the volume, so `volume remove` takes a last backup if the trash has removals that none holds. Without `[backup]` it knows no repository, and refuses (O13).
  It cannot take the backup itself, since no node keeps the key of a `backup run --repo`. A warning, which it gave at first, came when the trash was already going.
- If a page of the log is damaged on all three copies, the primary drops the log, and the space of its files is lost.
- A removed file that is damaged on every copy fails one more backup, and `fsck` until it is purged.

## A backup that meets a full trash

`new_mail_gets_the_space_of_the_trash_and_the_next_backup_says_so` failed in one full run. The trash had taken nearly all of the disk, space became low
1.1 s into the backup, and the backup gave way, although it held nothing that had been removed since it began. On the primary, shedding freed 170 MB within 0.1 s.
The snapshot keeps all that is purged after it was taken, so on the backup's own node shedding comes too late.

| option | outcome |
| --- | --- |
| Start again if the backup gave way in its first 2.5 s (c2f2c210). | Removed. It also restarted a backup that had rightly given way to a frozen store. That one then failed a minute later, with another error. |
| Shed before the snapshot is taken. | Chosen. The trash is halved until 5% of the disk can be written before the backup would give way. A small disk asks for at most a quarter of its size. |

`a_backup_starts_with_room_although_the_trash_has_filled_the_disk` leaves 80 MiB beside the trash, and takes 60 of them once the backup has begun.
A disk that live files have filled costs each backup one second of waiting for space.
