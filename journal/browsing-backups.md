# Browsing, rolling back and holding

> - **Problem.** A restore after a ransomware drill left 11 scrambled messages in one inbox. Nothing could be browsed or held, and `undelete` needed 16 commands and 107 s for one domain.
> - **Decision.** Build all of these on [frequent backups](quick-backups.md) and on the restore's plan, and none on snapshots in the core.
> - **Its number.** A folder of 1,000 messages among a million files lists in 0.05 s. `undelete` of 2,401 names takes 0.4 s instead of 10.

All times are of the quick build, on three cores of a machine with a load average of 50 to 130, and on tmpfs.

## The mount

`RestorePlan` already chose the backups, dropped removed and erased volumes, and knew the directories above volumes. `View` puts lookups on top of it, and a test compares each directory with its restore.
A standby could compare two such views.

| choice | why |
| --- | --- |
| The `fuser` crate, and not our own FUSE code | Ours translates to the engine's calls, and is built for takeovers. This needs a dozen read-only requests. |
| No name or attribute in the kernel's cache | An erasure must hide them. It costs a request for each name in each path: `ls -l` of 1,000 files took 1.6 and 2.2 s, and reading them 0.9 and 1.1. |
| Reread the erasures after 20 times as long as the last read took, or a second | A request to S3 for every call would be too slow, and a directory can afford far more than one a second. |
| Names without colons | Dovecot splits its location at them. |
| The directories above the path are checked at each lookup of a backup | A Maildir of mode 755 in a home of mode 700 would otherwise be open to all. |

Dovecot cannot read a read-only Maildir, since it locks `dovecot-uidlist`. With `CONTROL=` elsewhere it imported the keywords as `unknown-0`, and in one test imported nothing and exited with 0. So the runbook uses an overlay.

An attack found that the page cache still served an open file after its erasure. The kernel now asks for attributes before each read. S3, a prune during a read and displaced names were not attacked.

## `--exact`

It is the ordinary restore with two more steps: compare before writing, and set aside before naming. The index has a hash of each extent, so an equal file costs a local read and no download. Comparing 10,000 equal files took 2.7 s.

- Exchanging the old file with the new one would leave no moment without the name. But after a crash the old file would have a temporary name, which the next attempt deletes.
- A file is mended in place only if it has the right owner and no name outside the restore. Otherwise a user could have root change the mode of another's file, or keep a descriptor of a file that becomes root's.
- A rename cannot leave a volume, so each volume has its own directory for what is set aside.

An attack with random trees and kills destroyed nothing in 14 runs. It found that a running Dovecot's lock file failed the restore, that a FIFO kept a new attribute, and that `erase` missed the set-aside mail of the same user.

## Syncs in groups

Each thread now writes up to 128 files, syncs each, and only then renames them. The first sync commits the group. One sync for the whole group was the plan, but only a file's own descriptor is promised to report its loss,
and on the primary's node the others cost no round trip. On another node they do, and a restore there gained nothing: 350 to 420 files a second at 1 ms, before and after.

That left one commit for each rename, eight at a time. So a restore's renames now return early, as under [`--defer`](deferring.md), but with many threads and no debt: the marker stays until a final sync of directories that were opened first.
Two attacks cut off, killed and reloaded nodes in the middle, and found no wrong name. One follow-up restore of about fifteen failed after a node's kill, and its message was not kept. Our own case found [GS1](bugs/gs1-resumed-restore-fails.md).

| files of 4 KB a second, on the primary's node, at 1 ms | three alternating runs |
| --- | --- |
| before | 1,234, 1,048, 838 |
| syncs in groups | 1,314, 1,057, 1,077 |
| and early renames | 1,683, 1,367, 1,534 |

**These runs do not show the target of 7,000.** Three nodes, the relay and the restore shared three busy cores, so they measure processors more than commits. [Later runs](backups-at-size.md#restores) had idle ones.

## `undelete`

It made three requests for each name, and the node looks for finished requests once a millisecond. It now fills 256 directories at a time, and sends 128 calls in a request.
Batches within one directory would not have been enough, since the case has ten names in each. Of several removals of one name the last goes first, and the others only once the name is taken.
Case B6 took 0.41 and 0.40 s, where the restore took 2.4 and 1.7. Each path has its own set of files that are still there, or a message that two users share would return to neither.

## Holds

The list is in the repository, where `prune` and `erase` already look. The trash had to wait for over eight days without new state, so its mark's run number has one reserved value, which later marks keep.
Having the nodes mark it again after each backup would have left a gap whenever a backup failed. A held volume's backups thus lack their run's mark, and a restore compares clocks for moved files, as for scheduled backups.

A hold is useless if what came and went between two backups cannot be had, and only the search for moved files could restore that. Hence `--removed-since`. It scans the index once for each backup, so it is slow for a long time on a large volume.

An attack found that a backup into another repository released held mail from the trash, that a lost list counted as an empty one, and that a node without `[backup]` saw no hold. Racing prunes and S3 were not attacked.

**What is left.** A hold keeps every backup of its volume, and `prune` reads all their manifests. At five minutes that is 105,000 a year. Keeping only those in which the held path differs would need a comparison of trees.
