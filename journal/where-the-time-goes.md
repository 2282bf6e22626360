# Where the time goes, with every server loaded

## The question for many machines

On one machine, three nodes share one disk, a round trip costs 25 µs, and a node has two peers. At the target a server has its own disk, its replicas are 1 ms away, and it has
32 peers, so that few records share a packet. No run has had a whole server's load on every machine. What does a write and fsync wait for there, and which servers are last?
Nine servers come first, to check the method. Then comes the largest fleet of eight-core machines that we can have.

## The method

[The audit's `peak`](../scripts/audit/README.md#a-fleet-at-its-peak) gives every server `emberfs bench server` at the same moment, and checks every answer. The same machines then run that load on their local ext4,
and the floor, with its replicas on servers in the other two sites. Meanwhile each machine times a durable write of 8 KB and a round trip to another site, a hundred times a second, and reads the kernel's counters.

- **The limit** for one write is a round trip and a flush, as those probes time them at rest. The floor shows what bare replication reaches at the same rate, with its queueing.
- **The phases** come from the callers. *Late* is from when a write was due until it began. The typical write is the mean of those between the 40th and 60th percentiles, and the slowest are the last 1%.

The machines are virtual, with eight cores, and their traffic goes through a tunnel that uses those cores. Their hosts steal up to five of the eight, and their speeds differ by up to twice.
So a round trip takes 3 to 6 ms where the target has 1. Each server has 256 callers, since 64 that each wait 20 ms cannot make 3,100 calls a second: our first run measured only that.

## Nine servers, before the speed work

This is the release build of 52e759d5, in three sites, with TLS, a trusted clock and journals on disk. Each column is one run of 10 s. A cell has the median server, and then the last.

| | local ext4 | the floor | emberfs, a quarter of the load | emberfs | emberfs again |
| --- | --- | --- | --- | --- | --- |
| the limit: a round trip and a flush at rest, p50 in ms | | 6.4 | 3.9 | 3.3 | 2.9 |
| write + fsync: p50, ms | 4.6, 22 | 7.7, 27 | 6.1, 9.7 | 86, 7,072 | 23, 1,851 |
| **p99, ms** | 47, 182 | 20, 399 | 43, 52 | **3,085, 11,090** | **605, 6,396** |
| the typical write: late; in `write`; in `fsync` | 0.7; 0.07; 3.9 | | 0.3; 0.08; 5.7 | 58; 0.3; 32 | 1.6; 0.07; 21 |
| the slowest 1% | 16; 0.3; 47 | | 11; 19; 29 | 3,488; 3.7; 25 | 860; 0.02; 25 |
| cores: busy; idle; stolen | 2.3; 2.4; 3.1 | 4.5; 3.0; 0.4 | 3.9; 2.5; 1.6 | 5.3; 2.1; 0.5 | 5.0; 1.8; 1.1 |
| of those, callers; the node's threads | 1.8; 0.5 (at rest) | 1.0; 0.5 (at rest) | 1.0; 2.0 | 1.2; 2.6 | 1.3; 2.5 |
| the disk: share of the time busy; MB/s | 0.94; 69 | 0.22; 47 | 0.49; 47 | 0.57; 171 | 0.63; 183 |
| TCP segments sent a second | 2,600 | 28,000 | 33,000 | 74,000 | 71,000 |
| under the load, p50 in ms: a round trip; a flush | 9.7; 2.2 | 5.6; 0.5 | 4.8; 0.7 | 3.5; 0.7 | 5.5; 0.9 |

One server's load did not start in the run at a quarter, and its message was lost. No other run had an error or a wrong answer.

**The servers were computing, and not waiting for the disk or the link.** Eight cores allow two engine threads, and both were busy all the time. A typical `fsync` took 21 to 32 ms, of which the round trip and the flush
explain 4 to 6. The rest was spent in queues for an engine thread, on the primary and again on the replica: a poll of three `stat` calls, which touches neither link nor disk, took 1 to 7 ms. The slowest writes were
late, because their processes had a backlog.

**The last servers were last because their hosts stole most.** In the second run the server that lost 0.1 cores had a p99 of 64 ms, and those that lost 1.1 to 2 had 0.6 to 6.4 s.

The engine threads' profile is flat. Waking callers takes 10%, copying 7%, sending 7%, checking credentials 6%, the caches of inodes and names 4%, and receiving 3%.
On 32 cores all this hides behind four threads that mostly poll. So what to speed up is the work for each call, and most of all under overload, where batches should grow.

With `engine_threads = 4`, the engine took 2.6 cores and starved the tunnel, whose round trip rose to 16 ms. The restart had also left four servers with no primary, so that run compares with nothing.
A node at rest used half a core, in its polling loop.
