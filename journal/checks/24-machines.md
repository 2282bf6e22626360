# Release 0.6 on 24 separate machines

**No synced write was lost, through the loss of a site, a server and then all power. But servers of eight cores carried only two thirds of the target's load, and could then fail calls with no fault.**
This was an independent check of 54397479.

## The question and the method

One machine cannot give many servers a whole load each, or cut their power. Does the release keep up on servers of eight cores? Does it lose nothing, and stay writable, when a site and then a server lose power at that load?

We followed [the audit's steps](../../scripts/audit/README.md) for a fleet at its peak, and then those for a site's loss, on the same cluster. There were 24 virtual servers of eight cores in three sites, with 769 volumes, 23 peers each, TLS, a trusted clock, default sizes and three members of etcd.
Their network is virtual, and uses their own cores. Their hosts stole one core from the median server, and up to 4.5 from the worst. Each column is one run of 10 s.

## Where the time goes

A cell has the median server, the 90th percentile and the last. The limit is a round trip and a flush at rest. The floor is bare replication of the same writes on the same machines, without the load's reads, polls and deliveries.

| | the floor | half the load | the whole load | again |
| --- | --- | --- | --- | --- |
| the limit, p50 in ms | 4.5 | 3.7 | 3.5 | 4.4 |
| writes a second on the median server, of 3,100 or 1,550 | 3,091 | 1,530 | **2,148** | **2,094** |
| write + fsync: p50, ms | 12, 606, 1,437 | 13, 1,631, 5,939 | 71, 10,393, 13,430 | 645, 3,911, 13,422 |
| **p99, ms** | 31, 1,431, 3,909 | **92**, 5,247, 9,244 | **3,488**, 13,111, 14,907 | **7,225**, 10,519, 15,410 |
| servers with a failed call | 0 | 0 | **6** | 0 |
| the median server's typical write: late; in `write`; in `fsync` | | 0.5; 0.05; 12 | 35; 0.8; 36 | 658; 3; 37 |
| its slowest 1% | | 82; 10; 41 | 4,306; 7; 27 | 7,693; 10; 30 |
| a round trip and a flush under the load, p50 | 4.7; 2.3 | 6.9; 1.6 | 7.4; 1.5 | 9.9; 2.1 |
| a poll, which needs neither, p50 | | 0.4 | 2.0 | 3.1 |
| cores: busy; idle; stolen | 4.4; 2.6; 1.0 | 4.3; 1.7; 1.6 | 5.2; 1.6; 1.0 | 5.0; 1.4; 1.4 |
| the engine threads: running; waiting for a core | 0.8; 0.05 (no load) | 1.9; 0.7 | 1.7; 1.1 | 1.6; 1.1 |
| callers; digestion and compaction; other threads | 1.0 | 0.8 for callers | 0.9; 0.5; 0.3 | 0.9; 0.5; 0.4 |
| the disk: share of the time busy; MB/s | 45 MB/s | | 0.41; 165 | 0.42; 168 |
| TCP segments sent a second | 31,000 | 59,000 | 85,000 | 76,000 |

- **The third engine thread did not end SX6.** The median server carries two thirds of its load, as on the 249 machines. A round trip and a flush explain 9 to 12 ms of an `fsync`'s 36.
- The three engine threads are runnable nearly all the time. For 40% of it they wait for a core, while a core and a half are idle. Stolen time is part of that wait, and we could not separate it.
- The last five servers of the first run had lost 2.6 to 4.1 cores to their hosts. But servers that lost under half a core also had a p99 of 0.7 to 6.8 s.
- Every mailbox read back right in all runs.

## Faults

Here `emberfs bench mail` offered each server 3,100 small appends and fsyncs a second, and nothing else. Without a fault 21 of 24 carried that, with a p99 of about 25 ms.

| fault | survivors' fsyncs | failed | lost | served after the lease's expiry | longest wait of a probe |
| --- | --- | --- | --- | --- | --- |
| A site is cut off and loses power, with a member of etcd. It had the four slowest servers. | 1,719,446 | 0 | 0 | 0.10 s, at most 0.43 | 3.3 s |
| Three minutes later, a server likewise. The cluster was **idle** while the thin copies were made. | 1,592,353 | 0 | 0 | 0.04 s, at most 0.30 | 3.1 s |
| After all had returned, every server and all of etcd lose power, at 2,000 a second. | 15,465 taped | 0 | 0 | healthy 3 to 6 s after the start | |

Nothing that the lost servers had confirmed was missing after their return. Around the site's loss the median survivor's p99 was 1.3 to 2.3 s for 12 s, and had begun to rise beforehand. Six of 16 survivors made under two thirds of their fsyncs.

## What is wrong

Each of these was seen only on these machines. None has been traced, or has a case. FL1 is listed under SX6.

| id | what happened |
| --- | --- |
| FL1 | **With no fault, overload gave `EIO`** on six servers, in one of two runs. The causes were `blocked` (six log lines) and `remote` (two), and one process was fenced. One of the six had lost only 0.1 cores. No node was unreachable, and no disk was full. |
| FL2 | **Primaries flap under load.** There were 333 planned handovers in the minute of the first run, and 298 in that of the second, with no fault. One slow server gave up 23 volumes, and began to get them back within 20 s. |
| FL3 | A daemon's heap was 0.55 to 0.8 GiB after the first runs, and 1.2 to 1.3 GiB after the faults. It stayed near 1.15 GiB. The settings allow 0.75. |
| FL4 | While all servers ran `volume create`, the daemon of node 1 logged `EIO` with the cause `fenced`, once a second, for its own pid and new volumes' top directories. There was no fault. |
| FL5 | Those commands left nodes with 53 to 121 copies each, where the mean is 96. |
