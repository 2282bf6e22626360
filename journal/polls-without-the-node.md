# Polls without the node, and a crowd's quicker return

## The problem

[The earlier work](reload-in-a-crowd.md) left four misses beside 10,000 processes that poll once a second. The node spent most of a core on them, and mail's p99 rose
many times. A reload stalled mail for over a second, and a poller's next `stat` waited up to 15 s (L-crowd).

We suspected that descriptors ran out near 10,000. They do not: the peak was 14,900 channels, where one user may have 17,276.

## Results

Three nodes and the load shared an otherwise idle machine of 32 cores, with journals on tmpfs. The builds had no link-time optimization. The first two rows are
`scripts/scorecard --only tmpfs,server`, without and with `--idle 10000`. The others are of the earlier page's load.

| | ae5a5603, one run | d9399fd1, three runs | target |
| --- | --- | --- | --- |
| the server's p99 in ms, alone | 0.53 | 0.60, 0.62, 0.61 | |
| beside the crowd | 7.5 | 0.80, 1.12, 1.28 | 1.2 times the row above: **missed** |
| the node's cores for polls alone: seconds 5 to 8 | 0.81 | 0.06, 0.05, 0.10 | 0.33 |
| seconds 10 to 13 | 1.03 | 0.33, 0.30, 0.42 | |
| a reload: mail's longest call, in s | 1.18 | 0.75, 0.87, 0.83 | 1 |
| the longest `stat`, in s | 3.3 | 2.0, 2.0, 2.0 | 5 |
| KiB for each process: heap, logs, page tables | 10.6, 12, 3 | 10.6, 12, 3 | 64 |

The later window holds the search of `/proc` for inotify watches. That takes 1.2 s of processor time, and then rests for 200 times as long. The memory is the daemon's and the supervisor's, without the
kernel's objects for their descriptors.

We did not trace what is left in the p99. The run begins 3 s after the last poller has started, so the node is still removing thousands of intent files and channels to the root's shard.

## Entries that follow their lease

| option | verdict |
| --- | --- |
| A deadline for each volume on the control page | Not built. It needs a table, with collisions, in a page whose size release 0.3 fixes. |
| **One deadline for each shard: the earliest lease that has entries** | Chosen. It takes one of the generation counters, and one bit of an entry's deadline. A volume that loses its lease revokes all the shard's entries. |
| Renew entries under file leases too | Not built. A replica returns a lease that it does not see used, so each poller would go to the primary every 6 s. |

A lock file's name is not renewed. Its holder's session can end without any change to it, and only a lookup then removes it.

A process in a crowd now reads its root and mounts at its first poll. It used to need the node for three rounds. With both changes, 2,000 pollers took the node from 0.20 of a core to 0.045,
which it also uses while they sleep. We did not measure the two apart. Pollers on a replica still call every 3 s, and with an untrusted clock every time.

## The benchmark measured itself

For each poll, an idle session of `bench server` drew 10,000 random numbers and woke one of its parent's 10,000 threads. All sessions woke together as the run ended.
0dcd1527 moves that work out of the run, and leaves the polls as they were. The new node's p99 was 1.87 ms under the old benchmark, in one run. Both columns above use the new one.

## The return

A reconnection costs about 2 ms of processor time, but took 5 ms, since it is a chain of wake-ups. Four turns on eight cores left a fifth of them idle.
These runs had 2,000 pollers on eight cores of a busy machine, and are one each unless they show more.

| change | longest `stat`, in s | mail's longest call in the second after its stall, in ms |
| --- | --- | --- |
| none | 2.6, 3.0, 1.8 | 53, 37, 16 |
| Renewed entries, and a process that has not moved skips two readings of its mounts and a round trip | 2.1 | 12 |
| that, with 16 turns | 1.3 | 27 |
| **with 48**, which is now the most | 1.1 | 22 |

So the turns gave the gain, and the shorter reconnection shows none by itself. Growing the descriptor table early (8ac9b301) and closing logs on several threads (4fd0a01c) are back.
The first took the daemon's start from 0.60 s to between 0.23 and 0.31 on the idle machine, which is most of mail's gain. The second gave about 0.04 s.

A poll now goes on without a turn after 3.4 s, and connects. It does not go to the mount, so the crowd cannot get stuck there as it did before.

**A wrong guess.** The library first failed such a poll 4.6 s after it began, if the node had had it for 250 ms. With 10,000 pollers and three nodes on eight cores, 3,252 calls failed.
The node now has at least 1.2 s. On those cores no call then failed, but the longest `stat` took 5.4 s, for lack of processor time. Channels that outlive the daemon would save
perhaps two thirds of that work, and were not built.
