# A reload in a crowd, and what polls cost

The load is 10,000 processes in eight volumes. Each holds a log open, and once a second calls `stat` on three paths. Forty more append and sync 1,667 times a second.
They shared eight cores with three nodes on tmpfs, while the machine's other cores were overloaded. Most figures are of one run, and the same build varied by a factor of two.

## The reload

Mail stalled for 3 to 4 s. Every poller fell back to the mount while the daemon was away, and then reconnected. Mail's requests queued behind theirs, once for each step of a path.
A reconnection costs about 1.5 ms of processor time in all, so the crowd cannot be back within a second, however it is ordered.

| option | mail's longest wait | verdict |
| --- | --- | --- |
| Channels outlive the daemon | | Not built. It changes what R6 rests on, needs a new supervisor, and leaves 10,000 probes and cold lookups ahead of mail. |
| Pollers wait for turns that are spread over 2 s (7a0500b2) | 5.3 s | The node could not take 5,000 a second, so the queue formed again. A safe period must guess the machine's speed. |
| **Pollers queue on a socket, and a few at a time have a turn** | 1.2 to 1.7 s | Chosen. A turn ends with the first answer, so the node sets the pace. Mail flows as soon as the daemon runs. |

A process is a poller once it has made only `stat` and `access` for 400 ms. The time since its last change would not do, since a delivery worker can be idle for an hour.

What is left is the daemon's absence, which is 0.48 s without a crowd.

| with the crowd, in s | before | after | what changed |
| --- | --- | --- | --- |
| stopping | 0.74 to 0.98 | 0.30 to 0.38 | Idle logs are left to the exit. Each `munmap` interrupted every core that ran the daemon. |
| the supervisor | 0.35 to 0.39 | 0.23 to 0.27 | It reads one page of a finished log, and does not map it. |
| starting | 0.54 to 0.78 | 0.45 to 0.51 | No crowd connects meanwhile. Watching 10,000 processes again takes 70 ms. |

**The pollers pay.** The last of them waited for 8 to 16 s here. That time is not counted against a call's deadline, so a poll that then finds its volume down waits the usual time again.

## A stall that never ended

In one run the node stopped for a moment, perhaps for the profiler, and then stayed seconds behind, until 4,017 calls had failed. A waiter checks its node every 50 ms, so 10,000 of them
make 200,000 wake-ups and datagrams a second. A poller in a crowd now checks every 920 ms. That cause was inferred, and the collapse has not been seen since.

## The cost of polls

| step | cores of the node | mail's p99 beside the crowd, in ms (0.4 to 0.6 without) |
| --- | --- | --- |
| before, with three engine threads | 2.4 | 42 |
| A few polls from an idle log do not count as traffic, so the threads sleep | 1.1 | 30 to 53 |
| the same with one engine thread | 0.8 to 0.9 | 5 to 211 |
| The library renews its own cached names | 0.57; 0.94 | 0.9 |
| the same with three engine threads | 0.68; 0.59 | 1.3; 2.5 |

A poll that reaches the node runs cold. About 10 µs go on waking the caller for each answer, and 17 µs on its credentials. Most entries in its cache were still valid, but their names needed a
check of under 10 ms. Now two polls in three stay in the process. The third finds its entries expired with their lease. Entries that followed the lease's renewals would remove that too, and were not built.

That renewal made a flaw worse: a replica saw a poller only every 3 s, and had returned the lease as idle just before. A lease now counts as used until its cached entries expire. This was found by reading, and not measured alone.

`bench server --idle 10000` takes 21 to 24 GB of memory. On those eight cores it saturated a node that had one engine thread, at a tenth of the server's load, and mail fell seconds behind.
