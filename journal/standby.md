# A standby region

> - **Problem.** A lost region meant a full restore, which for a large server's 33 TB takes days.
> - **Decision.** A second cluster applies the difference between two backups, by path, in a child process of each volume's primary. One metadata entry makes a volume read-only.
> - **Its number.** Under a server's 1,667 deliveries a second, with backups every 10 s, it lagged by at most 19 s. `promote` took 1.9 s.

## Who may write

The wish was for no new state in the core. It has one entry for each volume, with a flag and two strings that it does not read.

| option | verdict |
| --- | --- |
| A flag in the map, or in each node's configuration | A node that is cut off from the map, or a restored map, would go on applying backups to a promoted cluster. |
| The follower holds a lock, and is fenced | It excludes other followers, but not the mail software. |
| The entry names the writer, and bars the earlier ones | This was the first design. A barred pid can come back as Dovecot's after a reboot, and the list needs a bound. |
| **The route marks the follower's calls with its epoch** | Chosen. One comparison at the primary refuses other programs, a follower of an earlier epoch, and any follower after a promotion. |

The commands are checked by themselves, since the follower makes the same administrative calls. The one that destroys data, the removal of a volume, first marks that volume's entry, so it cannot race with a promotion.

## From one backup to the next

| option | verdict |
| --- | --- |
| `restore --exact` each time | It reads every byte of the volume. It remains for the first backup, and for whatever is unexpected. |
| Apply the index's rows by inode, in the core | It needs no paths and no order. But readers would see a file system that breaks its invariants, and leases, usage and mount points would all need a second way in. |
| Walk both trees, and skip what has the same version | An append changes no directory, so every directory must be read. |
| **Compare the runs that the two indexes do not share** | Chosen. A backup has written just those. |

That gives inodes, and the index has no way from an inode to its names. A local file of hints supplies it. A hint is checked against the index, and the count of links shows a missing one, so the file needs no durability.

Renames are the hard part of resuming: after a crash, a name may be the old file's or the new one's. So one stage only removes names, and a second only adds them, with a recorded barrier between. What moves waits in the marker, and is not downloaded again.
A file is changed in place, by extent, so all its links follow.

## What the attack found

The first design took the old backup apart before it had the new bytes. A repository that dies with its region would then have left neither. Downloads now come first, except beyond 256 MiB of changes in place, and in a comparison.
Lock files are left out, since they end with the process that makes them, and their absence would have forced a comparison at most intervals.

Random histories, on S3 and with kills, found nothing in the difference itself. The losses were all around it:

- A repository that went back in time took the standby with it, and so destroyed the only copy of a newer volume. Without `--at`, nothing older is applied now, and only a later backup shows a removal.
- `follow` with another repository replaced every file without asking. A repository is now known by its key, and not by its URL.
- A `promote` that was killed late never restored the files that had been moved between volumes. The root volume now keeps the key until that is done.
- The trash claimed to be complete for the time in which it had logged nothing.
- `promote --at` emptied a volume whose backups of that time had been pruned. It now refuses.
- The kernel gives `ESTALE` for the rename of a directory that it knows by an old name, since it cannot move the dentry while it holds the rename lock. A `stat` first mends that.
- One user's 2,100 nested directories stopped a whole volume.

`a_standby_keeps_its_mail_through_wrong_commands_a_failed_promotion_and_an_older_repository` meets the four losses in turn: the other repository, the pruned time, the late failure of `promote`, and the repository that goes back.
A `promote` cannot be killed at a certain step, so the test has it fail there. `follow_without_a_volume` has the rule for removals.

The commands' check first let a command through if the volume was silent for 5 s, since the command would then fail too. But the volume could come back in between, and `backup run --take-over` does not need it at all.
Now the root volume is asked next, and if that is silent too, the command is refused. `hold` and a plain `backup run` still go on, since an outage is when they are wanted, and the repository's owner and the nodes refuse them.

The nodes finish a volume's creation by themselves if its maker dies, and know nothing of standbys. So the outer follower adopts any volume inside its own that has never followed.

Followers first ran at the lowest priority, like backups. Beside a compiler they took over 20 s for a few files, so a promotion could have too.

## Figures

The quick build, with two clusters of three nodes, SeaweedFS and the load all on three cores and on tmpfs, on a machine with a load average of 100.
Forty processes appended to 10,000 mailboxes in two volumes for a minute. The lag was read once a second. It was 7 to 19 s, of which the interval is 10. Then the first cluster was killed, and `promote` and an fsync took 1.9 s. Dovecot's start is not in that, and a server's 32 volumes were not run.

In a volume of 20,000 small files and one of 30 MB, the first backup took 55 MB from the store. Eleven appends and the rename of a directory then took 2.0 MB, and under a second, four times out of four.
Nearly all of that is probably the index, of which a table is read whole once 16 of its blocks are wanted.

Two runs of 70 s, with 30 faults aimed at the steps of either cluster and at the store, compared a `whole` volume with its restore 32 times, and found no difference. `promote` was killed four times in each, and then took 9 and 13 s.

Case GS4 has a server's 32 volumes. It ran twice with the release build, at a tenth of a server's load. Both clusters and SeaweedFS shared three cores with tests, at a load average of about 150.

| interval | the longest gap between backups | the lag | after `promote` began |
| --- | --- | --- | --- |
| 30 s | 70 s | at most 75 s, which misses two intervals | it ended after 118 s, and Dovecot then took 3 s |
| 300 s | 344 s | 272 and 504 s in two samples | writable after 10 s, and Dovecot had served each volume after 14 s |

The second run's load had not ended in time, so its last steps were run by hand, and its greatest lag and its p99 were not recorded. The first run's p99 was 5 to 47 ms even without backups, so it shows nothing.
The 118 s were not traced. But the second `promote` was still restoring the files that may have been moved when mail already flowed. That search reads each volume's whole index, one after the other,
which is 9 s for five million files. So the command now says when the mail software can start.

## What is left

- Nothing shows the lag at a server's full load with 32 volumes, or mail's p99 beside a standby.
- The follower of a volume plans all the volumes below it whenever one has a new backup. For the root volume of a large fleet that is every manifest, and it was not run.
- A promoted cluster's first backups upload everything, since its inodes have other numbers.
