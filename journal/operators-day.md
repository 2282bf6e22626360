# Settings, `du`, and the speed of a restore

Except in the last section, the figures are from the development build, with three nodes and the command on eight cores, and all data on tmpfs. Other work kept the machine's remaining cores busy.

## A wrong setting

A wrong `listen` passed `doctor`, and the reload then stopped the good daemon.

| option | outcome |
| --- | --- |
| Only more checks in `doctor`. | Not enough. A daemon also starts again after a crash, and reads whatever the file then says. |
| Fail `doctor` for every fault. | Rejected. The unit runs it before each reload, so an object store that is down would block an upgrade. A fault fails only if the setting has changed. |
| Let the supervisor keep the settings in memory. | Rejected. The supervisor may be of an older release, and `doctor` needs them too. |
| Record the settings in the runtime directory, and go back to them. | Chosen. |

At first the daemon went back only for faults that it found before it opened anything, so [a `journal_mb` that the disk could not hold](checks/operators-day.md) stopped the node.
That is now checked beforehand, since trying it would fill the disk for a moment. For the rest of the class, a daemon that fails to start records its changed settings, and the next one avoids them once.
Recording them before the start would also cover a daemon that is killed for its memory. But an ordinary crash or a second reload would then undo a good change, so the doctor checks the memory instead.

## `du`

A volume's primary lists the tree's directories in a snapshot, sorts the inode numbers, and reads the inodes in order.
That took 0.26 to 0.29 s for 234,613 files, or over 800,000 a second, with a warm index. The system's `du` took 5.6 s for 40,000 on the primary's mount.
Sums that are kept in each directory were not built, since every write would have to update its ancestors.

## A restore

Through the mount, each file took five changes that each waited for a commit. The restore now links the client library, keeps its directories open,
and sets a file's owner, mode and times in one call. The files below have 1,000 bytes, and lie unevenly in 200 directories.

| change, each on top of the last | files | files a second |
| --- | --- | --- |
| through the mount, on the primary | 4,000 | 2,300, 1,800, 2,400 |
| through the library, alternating with that | 4,000 | 4,600, 4,200, 7,400 |
| the same | 40,000 | 7,200, 6,100 |
| 8 threads in place of 16 | 40,000 | 10,800 |
| four volumes at once, all led by this node | 40,000 | 17,300, 18,800 |
| the same, led by three nodes | 40,000 | 17,000, 18,900 |

With 16 threads, 39% of the calls went through the mount, because a process log has eight slots. With two or four, one volume took about 12,000 files a second.
Its engine thread is then saturated, at about 80 µs a file, so only more volumes help. One volume that another node leads takes 4,600.
Four backups that go into one volume share its eight slots, and make 6,300 to 7,900. Into tmpfs the restore makes 138,000.
The target of 20,000 was not reached. One call that creates a whole file would save two of the three records, and was not built.

A second attempt keeps a file whose size, mode, owner and time are right. Comparing change times with the marker's was rejected, since replacing one link
changes another's. The marker instead names the backups, and does so only if no file was in the way at first.

Killing the daemon under a restore showed that the second attempt then failed too: its `syncfs` was told of the first one's lost changes.
A restore now takes that report before it writes, and passes it on as a note. That was checked by hand, and has no test.

## With the release build

These are of 7ee82d75, with three nodes and all data on tmpfs. The backup has 59,911 files of 1 to 8 KB, spread unevenly over 160 homes in eight volumes. The times include the command's start.

| a restore, in files a second | eight cores of a busy machine | 32 cores of a busy host |
| --- | --- | --- |
| one command, and its node leads every volume | 14,100, 13,500, 16,100 | 15,000, 9,000, 16,600 |
| one command, and three nodes lead them, as after `restore /` | 7,700, 8,200, 7,400 | 12,200, 9,400, 11,600 |
| one command for each volume, on its primary | 12,700, 13,600, 11,900 | 19,000, 21,700, 30,600 |

So **one command misses the target of 20,000**, and the runbook's way for a large site about meets it. On eight cores, the profile's top entries are the polling of the command and of the engines, and not work.
The restore is bound by latency: a file takes three calls in a row, which on another node's volume each cross the network, and a process has eight slots for a shard.
With polling off, 1, 3 and 8 threads filled such a volume at 860, 2,200 and 4,700 files a second.

These were each tried once on eight cores, with a development build of the command. The time was 7.9 s before, with three nodes leading.

| trial | seconds | outcome |
| --- | --- | --- |
| Threads for a volume, by volumes at once: 8 by 1, 4 by 2, 2 by 4, 2 by 8, 1 by 8 | 8.3, 7.7, 7.8, 7.9, 10.3 | 8 by 4 stays. |
| One engine thread for each node; nodes that never poll | 6.7; 6.0 | Three nodes' pollers crowd eight cores, which a real server does not suffer. |
| Directories are made and finished through the library, and opened from their parents | 8.2 | Kept. Requests to the mount fell from 41,000 to 7,600, and a volume's directories from 0.15 s to 0.09 s. On the primary the whole took 3.6 s in place of 4.1. |
| No logged writes, on top of that | 7.2; on the primary 4.6 | A wrong guess: a logged write holds back its process's other threads, but that is not the limit. |

On 32 cores one command took 22 to 33 s of system time, and eight took 6 to 10 together. That was not profiled. The next steps would be a process for each volume, and one call that creates a whole file.

`du` read 306,263 files in 0.38, 0.34 and 0.32 s on eight cores, with a warm index.

For the trash's cost, a process on the primary removed 10,000 files of 1 to 8 KB through the library, alternately in a volume without a trash and in one that kept a day. The later purge is not included.

| `unlink`, in µs | without | with |
| --- | --- | --- |
| median | 10.4, 10.2, 8.7 | 12.6, 11.4, 9.6 |
| p99 | 70, 77, 67 | 96, 92, 57 |
