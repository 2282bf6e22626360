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

## Attempts to end the pollers' wait

That wait breaks promise 5, and is bug L-crowd. Nothing here cured it, but [later work](polls-without-the-node.md) bounded it. The load was the same, on eight cores of a machine whose load average was 100 to 170.
The first row is of a release build and the others of a debug build with optimization, and they did not alternate. Mail is offered about 1,600 times a second.

| option | reloads | longest `stat`, in s | reconnections a second | deliveries a second meanwhile | failed calls |
| --- | --- | --- | --- | --- | --- |
| **4 turns at once** | 2 | 14.5, 15.5 | 400 to 1,400 | about 1,500 | 0 |
| 16 turns | 3 | 9.4 to 11.4 | 700 to 1,550 | about 1,050 | 0 |
| 4 turns, and a poll goes through the mount after 0.7 s | 1 | 5.8 | 80 | 400 to 1,300, after a stall of 4.7 s | 49 |
| 8 or 16 turns, and the mount after 2.5 s | 1 each | 4.9, 4.5 | 400, 900 | 700 to 1,500 | 0 |
| 16 turns, and the mount after 1.5 to 3.5 s, at random | 2 | 10.8, 7.5 | mostly 320 | 650 to 1,400 | 17, 0 |

**The mount is no way out.** In the bad runs the rate was exactly the number of turns divided by a turn's limit of 50 ms, so every turn timed out. We infer the loop: a reconnection
needs a probe through the mount, polls there delay the probe, and so the crowd stays on the mount. We guessed that random waits would keep it below the mount's capacity, and they did not.
The two runs under 5 s put the same mean load on the mount, so they show no margin. The code is in f45fabb5 and
c67f006d.

**More turns take their time from mail.** Its longest call in a second rose from about 50 ms to about 110.

**A reconnection has no one large cost.** It makes one connection, since the process keeps its hints of shards. In a profile of a reload with 16 turns, the three nodes' engine threads and their other unnamed threads
had 45% of the samples, the crowd 25% and the registrars 4.5%. So parallel registrars would gain little.

Two changes aimed at mail's own stall. With both it was 1.0 to 1.5 s, against 1.2 and 1.3, which shows no gain. They were removed, and deserve a run on an idle machine.

| commit | phase | without | with |
| --- | --- | --- | --- |
| Grow the daemon's descriptor table before it has threads (8ac9b301) | starting | 0.51 to 0.56 s in 3 runs | 0.25 to 0.74 in 8, with a median of 0.34 |
| Close a crowd's logs on several threads (4fd0a01c) | from the daemon's exit to the next start | 0.11 to 0.15 s in 3 runs | 0.03 to 0.09 in 8 |

What remains is to let channels outlive the daemon, or to reconnect without a probe, so that polls on the mount cannot delay the turns.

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
