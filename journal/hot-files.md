# A hot file: move the lease, or send the operation?

> - **Problem.** 300 processes share one index, and a lease that moves to each writer costs a recall
>   and a commit every time.
> - **Options.** Always move the write lease, never grant one, grant it only on uncontended files,
>   or also grant it with an exclusive lock.
> - **Decision.** The last option. With 300 appenders it did 33,000 to 37,000 operations a second,
>   against 4,100 to 4,800 for a lease that always moves.

**Problem.** 300 processes share one index. A lease that moves to each writer costs a recall and a
commit every time. But without a lease, a writer on another machine waits for a commit on every
write, and Dovecot makes several for each update.

## Four policies

All are in `de87dc4`, chosen by `EMBERFS_LEASING`.

- **move**: every remote write earns the write lease, and files never count as hot.
- **travel**: no write leases at all.
- **cool**: the second write in a row by one node earns it, unless the file is hot.
- **cool, and with the lock**: an exclusive lock also brings it, hot or not. This is what ships.

`emberfs bench hot` through the library, over three nodes, journals on disk, on an idle 32-core
machine. Operations a second, in three runs of 2 s:

| | move | travel | cool | cool, and with the lock |
| --- | --- | --- | --- | --- |
| 300 append + fsync | 4,123; 4,286; 4,772 | 32,395; 40,352; 41,975 | 33,536; 35,223; 36,150 | 32,855; 37,442; 37,460 |
| 30 take a lock, 2 writes each | 488; 586; 548 | 448; 687; 582 | 507; 597; 564 | 538; 598; 485 |
| 30 take a lock, 9 writes each | 406; 458; 459 | 157; 211; 159 | 350; 408; 396 | 451; 489; 621 |

**They cross at about two writes for each visit to the file.** With one, travelling is eight times
faster, because a hundred callers share each commit. With two, nothing separates them. With nine,
moving is almost three times faster. A lock says in advance that a visit is beginning and that nobody
else will write, so the lease goes with it, and that policy is never far from the best.

We expected the lock's lease to win with two writes as well, since it saves one of three commits. It
did not, beyond the noise. Much later we found that a node with several waiters hardly ever used that
lease ([lock-handover.md](lock-handover.md)), so the last column understates it.

## Through the mount

The kernel holds the inode's lock through each `O_APPEND` write and each `fsync`, so one mount has
one call on the file in flight, however many processes there are. Three mounts gave about 2,000
appends a second, a quarter of ext4's rate, where the target is half.

Each fsync was also waiting for the newest record of *any* node, which is always in flight. It now
skips writes that have not returned, and a write to a file that other nodes are writing is not
answered early. We expected that to double the rate. It did nothing that we can measure: 1,680 to
2,678 before, 1,934 to 2,498 after. The change stays because it never waits longer than it must.

We then hoped to answer appends before their commit, so that a mount's hundred appends would go first
and its hundred fsyncs share one commit. The kernel does not let them. A process whose append has just
returned takes the lock again for its fsync, before the next in line has woken. With 100 processes and
a stand-in daemon that took 0.5 ms to commit, this share of 3,000 fsyncs came straight after their own
process's append (three runs each, on a busy machine):

| appends wait for the commit | appends are answered at once |
| --- | --- |
| 83%; 90%; 61% | 90%; 55%; 70% |

Such an fsync cannot be covered already, so most turns cost a whole commit under the lock, whichever
call waits for it. Nor can the others be let off: the node does not know when they began. This bounds
a mount near one append for each commit, and it is the queue that took 600 appenders to 5.4 s through
a takeover ([audit.md](checks/audit.md)). Failing the calls at its end would meet the letter of promise 5, by
fencing processes on a volume that is working again. We did not.

Since [watches](watches.md), an append also waits for the other mounts to raise their sizes: one more
round trip, and [a trip to the warden](watches.md#what-a-hot-file-pays).

### Shortening the turn

Half of ext4 allows each of three mounts about 700 µs for an append and its fsync, and they took 900 to
1,200. A trace shows the parts: up to a flush of waiting for the one in flight, the commit itself, 50 to 100 µs for
the watchers, and three wake-ups by the kernel. cba2a51 has a way around each but the commit, chosen by letters in `V`:

- **g, G: one commit for all mounts.** An append lingers until the other mounts that wrote lately are back
  (g), or also those whose append is still being flushed (G).
- **w: the fsync waits for the watchers**, in place of the append, so that the trip overlaps a wake-up.
- **e: the append is answered at once**, with its commit under way. As built this is not safe.
- **n: nobody waits for the watchers.** This is wrong, and only shows what they cost.
- **y: the core yields** when it is idle.

Appends a second over three nodes, in single runs of 1 s on the idle machine, where ext4 did 7,952:

| | none | y | g | G | g, y | G, y | w, y | G, w, y | G, e, y | G, n, y |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| one sitting | 3,247 | 3,419 | 2,100 | 2,716 | | 2,407 | | 1,739 | | 2,618 |
| the next | 2,413 | | | | 1,832 | 1,849 | 2,318 | 1,963 | 2,153 | |

We had most hope of G. It did nearly halve the flushes, from 0.86 for an append to 0.47, and on a busy Intel
machine it looked a tenth faster. But all mounts then move at the pace of the slowest, and a mount's next append
may be behind any number of fsyncs in the kernel's queue. Not even the two that cheat beat doing nothing. Only y is
kept ([lock-handover.md](lock-handover.md#who-gets-the-processor)); over eight nodes it gave 4,998 against 4,330.

### The queue that stands still

We were about to call it a miss, having again looked only at typical turns. Then we summed the trace by step,
on 12 cores of a busy Intel machine. The median turn took 410 µs, well inside the target, and the mean 880. The
difference was almost all *between* our answer and the mount's next request: 50 µs at the median, and 4 to 6 ms at p99.

`perf sched` showed who was in the way, and it was no thread of ours. A caller gives up the inode's lock and
wakes the first in line, which is put on the same processor. The caller comes back for the lock, which the
kernel has promised to that one, and spins until it has been taken. So it spins for a time slice.

The spin ends as soon as another thread is due on that processor. So when a file's queue has been silent for 150 µs and
its last caller is running, the *nudger* goes to that processor and leaves again (6953159). It touches no
caller. Alternating runs, the first two rows with a prototype:

| appends a second | left alone | nudged |
| --- | --- | --- |
| 12 cores of the busy machine, flushers polling | 2,809; 2,750 | 4,366; 4,905; 4,480 |
| the same, not polling | 2,772; 3,572 | 3,484; 4,426 |
| the idle machine, 32 cores | 3,771; 3,812; 4,100 | 3,681; 4,203; 3,630 |

**It does nothing where processors are free, and we removed it.** We had expected it to meet the target. On a server
that is short of processors it may be worth having back. The mount stays at 0.45 to 0.49 of ext4, up from 0.3; the
core's yielding and a shorter flush came in together, and we have not told their shares apart.

What would help is to show the kernel a different inode for every few openers, so that they do not
share its lock. We did not build it. The kernel takes the offset after an append from the size in its
own inode, so processes on one machine would then get wrong offsets, and a wrong answer is worse
than a slow one. The library has no such limit.

## Other mailboxes

Their p99 should stay within 2× beside a hot file, and was 4 to 7 times as long. Three hundred callers
flat out keep the primary's core full, and each commit lets go a hundred at once, so we took a delivery
to be queueing behind them at every step. Holding the crowd back bore that out. Now, while other files are
being written, a crowd gets a *share* of each commit and the rest of it waits at the primary
(`primary/crowds.rs`). Counting by commits needs no timer, and follows the speed of the disk.

`scripts/measure disk library:write library:beside`, three nodes on an idle machine, three runs:

| writes for each commit | the mail's p99, µs | the crowd, a second | its p99, ms |
| --- | --- | --- | --- |
| no crowd | 996; 948; 1,026 | | |
| no limit | 4,293; 4,571; 4,395 | 72,824; 69,353; 71,884 | 8.6; 8.8; 8.6 |
| 10 | 2,519; 1,978; 2,271 | 52,106; 49,548; 47,310 | 11.3; 11.5; 11.7 |
| **5** | 1,501; 1,742; 1,740 | 45,950; 42,690; 42,128 | 15.7; 18.5; 18.3 |

The crowd is timed for longer than the mail runs, so its rates beside the mail are too high by the
seconds that it had alone. The mail's median still doubles. Only the primary holds a crowd back, and
only for mail in volumes that it leads. No write is kept for more than half a second and one commit: on
slow disks the last of a crowd used to miss its deadline ([attacks.md](checks/attacks.md)).

At 617cfd2 the mail's p99 beside a crowd is back at 2 to 4.5 ms (`git show 36a99df:docs/performance.md`), with the same share.
We have not found out why.
