# A tenth less work for each call, and a third thread on eight cores

> - **Problem.** With every node loaded, a node's turns take 1.9 cores, so three threads poll. On [servers with eight slow cores](where-the-time-goes.md) two threads were full while two cores were idle.
> - **Decision.** Six cuts on the library's path, and eight cores allow three engine threads.
> - **Result.** The cuts save about a tenth of the engine's time, and as much of an fsync's time in the node. Eight cores carry 30% more. The targets need half, and are missed.

## Where the time goes

These are shares of one engine thread under a fifth of `bench server`, in a build with debug assertions and no link-time optimization. Three nodes and the load shared four cores of a busy virtual machine, so nothing polled.
The last column is from 256 processes that kept the thread full, with the nodes 3 ms apart.

| % | before | after all cuts but those for permits and the umask | those, saturated |
| --- | ---: | ---: | ---: |
| sending and receiving | 21 | 23 | 13 |
| walks | 10 | 8 | 9 |
| entries for the processes' caches | 9 | 7 | 8 |
| writes, fsyncs, reads and closes | 13 | 14 | 21 |
| credentials | 6 | 2 | 13 |
| the engine's turn: replication and timers | 7 | 8 | 7 |
| permits, and resting the logs | 5 | 4 | 2 |
| waking callers, and being woken | 15 | 17 | 12 |

No function of ours has 2%. The bare mount's profile is as flat, and half of it is the kernel.

## What each cut gains

[An earlier round](work-per-call.md) dropped several of these, because each was lost in the noise between runs. Two clusters side by side on the same cores still differed by 5%.
So [a trial build](cheaper-calls-switches.patch) drew every switch afresh each 40 ms, and we regressed the differences between neighbouring slices on the switches and the number of calls.
A minute then gives each effect to 0.3%. Two switches that did nothing came out at 0.0 and -0.5.

| | % of the engine's time |
| --- | ---: |
| A channel keeps 64 directories of its recent paths, and not only those of the last. | 3.7 |
| A turn that only walks or closes leaves the permits alone. | 2.1 |
| The renewer looks at a busy plain process's root, namespace and mounts. | 1.5 |
| An open for appending and its fsync bring no cache entries. | 1.3 |
| The library reads a umask that the program has never set. | 1.1 |
| An intent file is trimmed only after a close. | 0.6 |

Twelve processes had 85 mailboxes each. The first figure is a little high, since its switch left the table's upkeep in place. That cut is worth less to a delivery agent that seldom sees a mailbox twice, and Dovecot gains nothing from the fourth and fifth.
The last was a third of a saturated thread when five processes each held 512 written files.

We repeated that for 20 s on an otherwise idle machine with 32 processors, under the whole load with journals on tmpfs, in the same kind of build. The host was a little busy while three nodes were loaded.
The times are an fsync's in the node, from its record to its answer, and the p99 is that of a slice. A cell has one node loaded, and then all three.

| % that is saved | time in turns | p50 | p99 |
| --- | --- | --- | --- |
| *the typical slice* | *1.35; 2.49 cores* | *157; 251 µs* | *394; 650 µs* |
| recent paths | 4.9; 4.1 | 1.8; 3.0 | 5.2; 6.3 |
| no entries for appends | 3.8; 2.0 | 2.5; 1.7 | 5.3; 1.9 |
| the umask | 1.5; 1.0 | 2.0; 2.5 | 2.5; 3.7 |
| permits | 0.9; 0.8 | 0.5; 0.4 | 1.2; -0.8 |
| intent files | -0.3; 0.3 | -1.3; 0.0 | -4.7; 1.2 |
| the renewer's looks, by the final rule | 0.1; 0.0 | 0.7; 0.2 | 4.9; -1.3 |
| *the larger of two switches that did nothing* | *0.6; -0.2* | *0.9; -0.6* | *4.2; -2.2* |

So the p99s are good to about 4%. With one node loaded the callers saw a p99 of 788 µs, or twice the node's own.

**Paths.** A cache for the whole shard would also serve a process's first visit. But a process may see its own uncommitted rename, which others must wait for, so each keeps its own.
A walk picks the known steps that its path begins with, and the old rule then applies to those unchanged.

**Permits.** A revoked permit must be off the control page by the next turn. The first version relied on every revocation coming with some message or record. A review found one that need not, so a revocation now always gives an output.

**Looking ahead at credentials was mostly a wrong guess.** The renewer must look every 7.5 ms whether or not the process calls. With a subscription for any process that called within 20 ms, forty processes cost it 0.076 cores,
to save the engine about 0.01. With nine renewers that each woke for one or two processes, twelve cost 0.05. So the shards now fill one renewer first, and it takes only a process that calls in nearly every reading.
That is a burst, or a process that runs flat out. The 1.5% above is from the looser rule, and the normal load no longer gains it. Three processes at 500 actions a second each gained 0.7%, which is within that run's error.

## What gained too little

These were switches in the same two runs.

| tried, in % that is saved | time in turns | p50 | p99 | |
| --- | --- | --- | --- | --- |
| A turn sends its commits before its overdue calls begin. | 0.3; -0.1 | -0.6; 0.2 | -0.5; 2.8 | It cost a busier thread 1.1%. Dropped: [the patch](overdue-after-commits.patch) |
| A thread covers for another after 6 µs, and not 25. | -1.4; -1.1 | 1.9; 1.0 | -0.2; -0.9 | Dropped |
| An idle pass ends with forty `pause` instructions, for the sibling hyperthread's sake. | 0.0; 0.2 | -1.2; 0.4 | -2.5; -0.1 | Dropped |
| Calls are deferred for 900 µs, and not 300. | -0.7; -0.7 | 1.2; 1.9 | 11.3; 4.8 | Not taken. These figures leave out the callers, whom a slower open or read [makes late](commits-go-first.md). |

## What we did not build

- **A short path for an fsync.** The route and the primary spend about 2% on it. The rest of a commit is its record and its packets.
- **No turn for a close.** It would save 1%, and move the close's work into some commit's turn.
- **A cheaper look.** Reading the link to the user namespace takes 2.8 to 3.1 µs, against 3.4 for the three calls through the pidfd.
- **Huge pages** saved 5% in one side-by-side run. The reason [to leave them off](guided-optimization.md) stands, and collapsing pages in the background would stop the engine's faults for each copy.

## The third thread

The default was a third of the cores, rounded down. It is now rounded to the nearest, so five cores allow two threads and eight allow three. The balancer needed no change: it brings in the third only while two would average over 78%,
and counts the time for which they wait for a core.

One node and its 256 callers had eight cores of an idle machine, and its replicas were on other cores, 3 ms away. These are single runs of 5 s on tmpfs, in builds with debug assertions. The later build has the cuts too, with a looser rule for the renewer.

| | writes a second | p50, ms | p99, ms | cores: engine; renewers |
| --- | ---: | ---: | ---: | --- |
| 150% of a server's load, before | 4,638 | 4.7 | 15.4 | 2.00; 0 |
| after | 4,562 | 3.7 | 5.8 | 3.00; 0 |
| 300%, before | 6,593 | 392 | 2,619 | 2.01; 0 |
| after | 8,600 | 9.0 | 434 | 2.86; 0.48 |

We did not separate the thread's gain from the cuts'. Nor has this run on the fleet that showed SX6, whose cores were slower and whose servers had 32 peers.
