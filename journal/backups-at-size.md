# Backups at size, and at a distance

> - **Problem.** Several targets of [quick backups](quick-backups.md) and of [browsing](browsing-backups.md) had been measured only in a local directory, on files that were made folder by folder, or not at all.
> - **Decision.** Download an index's tables side by side, list a folder by its tables, and make a restore's links through the library.
> - **Its number.** On S3, a folder of 800 messages among 800,000 lists in 0.8 s instead of 2.5. Restores still miss their target.

All figures are of the quick build. Unless a row says otherwise, everything shared three cores of a busy machine, so trust the counts more than the times.
The store was SeaweedFS behind a proxy that added 25 ms to each request. The large volume had 1,000 Maildirs, which got messages of 200 bytes in turn.

## Listing a folder

The earlier 0.05 s was of a folder whose files had consecutive inodes. Real mail arrives for all users in turn, so each message's attributes lie in another block of the index.

| option | requests | seconds, in three alternating runs |
| --- | --- | --- |
| A lookup for each message, 16 at a time | 841, 851, 840 | 2.46, 2.78, 2.50 |
| **Read the wanted blocks of each table together, 16 tables at a time, and keep the attributes** | 113, 115, 99 | 0.86, 0.74, 0.77 |
| List names without attributes | not built | `ls -l` and Dovecot would then pay a request for each message, one after the other |

A later `ls -l` makes no request for the index. A backup reads its parent's rows by the same code, so it no longer waits for two requests for each table in turn. That gain was not measured by itself.

## A small change to a large volume

Each size had one backup of all its new files, and then six of ten deliveries each, into a directory. The bytes are all that the three daemons read meanwhile, in their stores too.

| files | the first small backup | the other five |
| --- | --- | --- |
| 125,000 | 0.46 s, 0.2 MB | 0.5 to 0.6 s, 0.2 to 2.2 MB |
| 500,000 | 3.3 s, 42 MB | 1.1 to 1.3 s, 3.2 to 3.8 MB |
| 797,000 | **8.5 s**, 68 MB | 1.9 to 2.6 s, 25 MB |

The target is under 5 s and under 1% of 50 GB. The last column meets it, but **does not show a cost that is independent of the size**. The count includes the scrub and compactions.
One guess is that a backup looks up the 4,096 inodes that changed last, which at 125,000 files were still in memory.

That guess was wrong, or at least small. With five million files (case GS3), these backups took 11 to 20 s, nearly all of it [in the command](bugs/backup-run-scans-the-index.md), whose reads we had not counted.
After that fix, six took 0.32 to 0.67 s, and the command and the daemons read 1 to 31 MB. The files had 32 bytes, and the repository was a directory. There a folder of 1,000 listed in 0.11 to 0.16 s with the release build,
and in 0.4 to 2.1 s while two loaded clusters shared its three cores.

The first column has another cause. A run of the index that is larger than those before it is merged by the *next* backup, which uploaded 26 and 15 MB of index. So that backup pays for its predecessor's change.
This does not explain [J13](checks/large-server.md), whose runs needed no merge. A backup now logs why it visits every file.

## 32 volumes

Three nodes backed up 33 volumes to S3 with an interval of 20 s, which was more than they could keep: the gaps had a median of 31 s, and the longest was 59 s. With its check and its prune, a backup made 145 requests.
One backup by hand took 3.3 s beside those. So by calculation a server needs under two minutes of its five for 32 volumes with small changes. With `last = 2`, 24 volumes had two backups at the end, seven had three, and two had one.
On the same store a hold refused `erase` and kept an expired backup, `--removed-since` gave mail that had come and gone, and the mount equalled the restore.

## Restores

| change | what it gained |
| --- | --- |
| Keep no paths of lazy files. Each rename had looked at all 1,000 open ones. | The restore's own processor time fell from 420 to 190 µs a file. |
| Make hard links through the library, and under their own names | It saves three calls through the kernel for each link. |

| files a second at 1 ms, one run each of case GS2 on 32 idle cores | before | after |
| --- | --- | --- |
| messages of 4 KB | 3,408 | 3,050 |
| a fifth of the names are links | 2,508 | 3,420 |
| on another node than the primary's | 507 | 508 |

So the first change gained nothing where processors are free, and we had guessed the wrong bottleneck. The volume's one engine thread was busy throughout the local runs, with a flat profile: each file costs it a create, a write,
a change of attributes, a sync, a rename and a close. To reach 7,000 would take fewer calls, such as one that makes a whole file. Another node is limited by the eight calls that a process may have under way.

A second guess was that some call still waited for a commit. But with nodes 100 ms apart, 4,000 files took only 30 round trips.
A call graph then showed one cost that grew with the restore's own design. A process log's intent file names 512 files, and eight groups of 128 overflowed it. So no write was logged, and each new file cost a search of all 512.

| release build, on three busy cores, three alternating runs | groups of 128 | **groups of 32** |
| --- | --- | --- |
| the engine's µs for each file | 311, 313, 301 | 274, 242, 256 |
| files a second | 1,572, 1,529, 1,573 | 1,652, 2,096, 2,031 |

The target leaves the engine 143 µs, and the rest of its profile is flat. Two ways to save a call were not built. Without each file's own sync, another thread could use up the report of a lost write, and the file would get its name.
And filling a whole directory under a temporary name would save the renames, but needs new rules for resuming.

## A repeated restore that failed

About 60 restores were interrupted by kills and cuts, and given again. One second attempt failed, with "another restore is using". Its predecessor's node had been killed a moment before, and still had the marker's lock.
That is right, and the message now says to try again. By reading, a second attempt could also fail if the first had lost the making of its marker. [GS1's fix](bugs/gs1-resumed-restore-fails.md) now covers that, without a test.

## What is left

- `prune` reads every held backup's manifest in turn, at several requests each.
- A test of the standby met `ESTALE` from the kernel for the rename of a directory that the library had probably moved (RS2). The restore's rename now looks the directory up and repeats the call. A [cause](bugs/rs2-rename-of-a-moved-directory.md) has since been fixed.
