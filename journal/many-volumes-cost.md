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

**Not built** until [the second round](#second-round).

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

## Second round

A temporary patch summed the time of 15 phases of a turn. The runs lasted 3 s on eight cores of a busy host, at optimization level 2, with everything on tmpfs. Counts of segments repeat within 4%,
but times differ by up to a third between runs, and no p99 is worth quoting.

**Use enough mailboxes.** `bench mail` puts 256 in each volume before it uses the next, so 1,000 lie in four volumes. With those, 32 volumes seemed to send 1.05 times the segments of one. With 8,000 they sent 1.5 times as many.

Each row compares one change with its absence.

| change | load | without | with |
| --- | --- | --- | --- |
| One flat epoll set for each thread (98957257) | a replica's idle pass over nine shards | 2.8 to 3.4 µs | 0.8 |
| | 1,667 a second in 32 volumes, never polling: the primary's engine thread; a replica's | 0.78, 0.73; 0.27, 0.23 cores | 0.74, 0.66; 0.21, 0.18 |
| The commit index waits 50 ms for the next record (5ecc38b2) | the same, polling: TCP segments a second. One volume has 6,950. | 10,640 | 7,510 |
| Digests fall on the clock's multiples of 50 ms (32bd0ebb) | the same: wake-ups of the digest thread a second; its cores | 360 to 480; 0.07 to 0.12 | 21 to 32; 0.04 |
| The third copy trails in a burst (e511c0d8) | one shard's eighth of the burst: segments for each message; the sockets' share of the turns | 4.1; 44% | 2.7; 38% |
| A sharded lock for the lock holders (515879fc) | a model: eight threads that each take it 20 times in 90 µs. The mean for those 20, with 0.7 µs of timing. | 7.7, 5.6, 4.2 µs | 0.9, 0.9, 0.8 |
| Digested changes are freed when idle (a233c129) | an eighth of the burst: turns a second whose timers took over 100 µs, with those whose gathering did, which shows the noise | 10 (8); 43 (126) | 4 (22); 12 (62) |
| No turn for a timer that was put off (c7077bae) | 1,667 a second in one volume: turns a second | 8,060; 8,420 | 7,210; 8,190 |

With all of them and one engine thread, in two alternating rounds at 1,667 deliveries a second:

| | one volume | 32 | ratio |
| --- | --- | --- | --- |
| TCP segments a second | 7,060; 7,170 | 7,600; 7,630 | 1.07 |
| the primary's daemon, in cores with polling | 1.03; 1.04 | 1.04; 1.05 | 1.01 |
| its turns, in cores | 0.29; 0.29 | 0.39; 0.44 | **1.3; 1.5** |

So the turns still miss 1.15. Nearly every phase is slower, and walks by 1.5 to 2 times, which suggests cache misses. The machine has no counters to show that.
On a host as slow as this one, 32 volumes can also pass the 40% at which a second thread begins to poll.

**Wrong guesses.**

- We had thought that covering needs a set for each shard. With level-triggered events, a thread can ask another's set and take nothing from it.
- We had feared that aligned digests would make one long turn. The digest thread ends them one by one, so their results stay apart.
- A commit index may wait only while the replica's journal has room. With that rule, the tests of full journals pass.
- Aligning digests by a record's arrival left a replica with 220 wake-ups, since it hears late of each volume's last commit. The time now counts from when there is something to digest.
  An interval of 100 ms saved another 0.01 cores, and was not kept, since it lengthens a new primary's replay.
- Trailing at first gave only 3.4 segments. Its batches of over 9 KB kept the link in its mode for bulk, in which acknowledgements take the other connection and a send worker polls. That mode now needs such a batch every 150 µs.
  And the replica that had flushed less was made to trail, so the two kept changing places. It is now the one that has been sent less.

**Not built.**

- *One write for each peer and pass.* At normal load a commit begins every 600 µs and a turn lasts about 30, so one pass in twenty has records of two shards. In a burst each shard has its own thread.
- *Refreshing permits only when they change.* It is 4% of the turns' time with four volumes in a shard. But R8 relies on a withdrawal being published in the same turn, and many conditions can withdraw one.
- *Taking acknowledgements before the turn's calls.* An acknowledgement can release a parked call, which must see the writes that were logged before it (R9).
- *A smaller bound on a turn's bulk work.* Forty writers leave five for each shard, and their 23 KB are below any useful bound.
- *Fewer polling threads under a server's load.* Its turns took 0.86 to 1.1 cores here, so most of the primary's 4.3 are polling. Whether two or three threads keep the p99 needs an idle machine.

| where a turn's time goes | a server's load, before | a burst, after |
| --- | ---: | ---: |
| walks, plans, the journal and answers | 45% | 28% |
| gathering calls, with their credentials | 21% | 17% |
| writing sockets, at 8 to 9 µs each on loopback | 14% | 28% |
| reading them | 6% | 10% |
| replication's turn, and timers | 6% | 8% |
| permits | 4% | 4% |

In the quieter runs, a message of the burst now takes 42 to 48 µs of a shard, against the 37 that would keep it at 40%. Its writers were root, and 4 of those µs check whether root may keep set-id bits.
The digest thread took 0.09 cores for 50 MB/s, which would be 0.7 at 400. The whole burst does not fit on eight cores, and was not run again.
