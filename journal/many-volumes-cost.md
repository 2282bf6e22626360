# What many volumes cost, and what limits a burst

The method is that of [the trace of a server's load](server-tail.md), on 32 cores with a load average of 22 to 35 unless stated, with journals on tmpfs.
The build had no link-time optimization.

## One volume and 32

At 1,667 deliveries a second, in two alternating rounds:

| node 1 | one volume | 32 |
| --- | --- | --- |
| TCP segments a second, of all nodes | 6,870; 6,950 | 7,820; 7,790 |
| turns a second | 7,400; 7,500 | 10,500; 10,300 |
| time in turns, in cores | 0.28; 0.27 | 0.48; 0.24 |
| cores, with polling | 0.99 | 0.99 |

Segments are within the aim of 1.15 times. Turns are at 1.4, and their time varied too much with the machine to say.

**Two changes were tried and removed.**

- "Probe for the commit index only once the next record is overdue" waited four of a volume's usual gaps. In the replicator's tests, a commit every 19 ms then cost four
  messages, as one every 4 ms does. But three tests of full journals and of catching up failed, and those were not traced. A fixed wait of 100 ms also failed three. It could have saved
  at most an eighth of the segments. It also failed seed 48 of `random_faults_lose_nothing_that_has_bypassed_a_journal`. There the record was on two of the three present
  members, and the oracle still expected a replaced one, after a restore of the map to an entry with the present copies. That looks like the oracle's fault.
- "Digest a lightly used volume less often" waited 250 ms for less than 128 KB. Under a server's load the digest thread went from 0.13 to 0.10 cores in one pair of runs, and
  a delivery's time did not move beyond the noise. The replicator's tests passed, but the simulator's were not run to their end. It lengthens what a new primary must replay.

**Not built.**

- *Digesting quiet volumes at the same instant.* Each digest ends with work on the engine thread, so aligning them would make one long turn out of 32 short ones.
- *One flat epoll set.* `ppoll` over the nested sets was 18% of the threads' samples, but that is time in which they have nothing else to do. It delays a call by part of one
  idle pass. [Covering](covering-for-a-thread.md) needs a set for each shard.
- *One write for each peer and pass.* A node that is busy enough for a pass to serve several shards now [spreads them](spreading-early.md) over threads.

## A burst of 400 MB/s

Forty writers offered 400 MB/s in fsynced messages of 1 to 8 KB, beside ordinary mail, with the shared areas on one disk. They got 405, 352, 328 and 317 MB/s in four seconds.
Mail's p99 was 4.5 ms, against an aim of 1. A run of a minute was not made.

We had expected the digest thread to be the limit. **It is not**: it took 0.49 of a core. The shards are. Eight of them hold mail, and their turns took 6.3 cores, or 82 µs for each
message. So each was 78% busy, and no further thread can help.

| share of the turns | |
| ---: | --- |
| 33% | sending and receiving, at 2.9 TCP segments for each message |
| 27% | planning calls and appending to the journal, with waits for its lock |
| 14% | gathering calls and checking credentials |
| 8% | replication's turn |
| 4% each | permits and the mount's lock; waking callers |

## The rooflines

| | the limit | measured |
| --- | --- | --- |
| the burst, in µs of a shard for each message | 9.4 for the floor with TLS and checksums. A shard stays below 40% at 37. | 82 |
| a server's load, in cores of turns | about 0.1: 4,400 commits at 9.4 µs, and 24,000 calls at a guessed 2 | 2.2, and 1.5 once idle channels and credentials were cheaper, both at a load average of 60 to 100 |
| its write and fsync on tmpfs, p50 / p99 in µs | 22 / 67 for the floor; waking the writer adds about 50 | 188 / 573, in one quiet run |
| the same on a disk | 1.5 flushes on average, and two at worst: a write waits for the flush in progress, and then for its own | not measurable on a shared disk |

With three nodes on one disk, the 27 MB/s of a server's load become about 195, because each copy writes its journal and its segments. ext4 writes them once.
So that ratio says more about the disk's bandwidth than a fleet's would.
