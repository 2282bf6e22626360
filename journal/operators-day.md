# Settings, `du`, and the speed of a restore

The figures are from the development build, with three nodes and the command on eight cores, and all data on tmpfs. Other work kept the machine's remaining cores busy.

## A wrong setting

A wrong `listen` passed `doctor`, and the reload then stopped the good daemon.

| option | outcome |
| --- | --- |
| Only more checks in `doctor`. | Not enough. A daemon also starts again after a crash, and reads whatever the file then says. |
| Fail `doctor` for every fault. | Rejected. The unit runs it before each reload, so an object store that is down would block an upgrade. A fault fails only if the setting has changed. |
| Let the supervisor keep the settings in memory. | Rejected. The supervisor may be of an older release, and `doctor` needs them too. |
| Record the settings in the runtime directory, and go back to them. | Chosen. |

The daemon goes back only for faults that it finds before it opens anything. A `journal_mb` that the disk cannot hold is not among those.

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
