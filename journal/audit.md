# Auditing the promises on separate machines

Done by someone who wrote none of the system, from the requirements, `docs/` and `--help`. The
promises are listed in [promises.md](../docs/promises.md).

In 41 minutes of load and 16.5 million calls, nothing confirmed was lost and no answer was wrong. The
last 13 minutes were on 670e7ae, after the last fix. **One breach of the 5 s limit was found, and is
not fixed.**

## How

Each run had five virtual machines of four cores, with TLS between them, and three members of etcd
on three more, with client certificates. `emberfs check record` ran on each of the five, half of its
processes through the mount and half through the library, on private, shared and locked files. The
faults came from outside. A loss of power killed every program and dropped all that the kernel had
not synced, in the journal and the shared area alike. `emberfs check verify` then judged the tapes,
and `emberfs fsck` compared the copies.

The machines' clocks differed by tens of milliseconds, and drifted. Allowing for that
would have excused any read that was stale by less. So each machine compared its clock with
one reference twenty times a second, and the tapes were corrected before they were judged, which left
an allowance of 1.7 to 2.5 ms. The same samples gave the spells in which a machine was stopped.

The rules are content with a volume that fails every call at once. So the tapes were also searched
for spells in which no fsync succeeded on a volume. That found the second item below.

## The runs

| commit | load | seconds | calls | fsyncs | longest wait | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 4686ef6 | five volumes, 40 processes | 330 | 1,590,365 | 138,065 | 4.93 s | 0 |
| 4686ef6 | the same, with a burst | 300 | 1,733,617 | 161,758 | 4.93 s | 0 |
| 03135a2 | 300 processes, one shared log and one lock | 170 | 2,064,159 | 171,684 | 4.91 s | 0 |
| 03135a2 | three volumes, a million stale blocks | 150 | 677,627 | 62,383 | 4.78 s | 0 |
| 92dd4d3 | five volumes, with a burst | 330 | 1,864,158 | 176,476 | 4.62 s | 0 |
| 92dd4d3 | 300 processes | 150 | 2,076,886 | 177,686 | 4.62 s | 0 |
| 92dd4d3 | a million stale blocks | 220 | 1,101,715 | 102,342 | 4.40 s | 0 |
| **670e7ae** | five volumes, with a burst | 400 | 2,212,275 | 208,720 | 4.62 s | 0; at first 17, see below |
| **670e7ae** | 300 processes | 170 | 2,097,301 | 172,162 | 4.63 s | 0 |
| **670e7ae** | a million stale blocks | 220 | 1,093,352 | 105,015 | 4.36 s | 0 |

The three runs of each of the last two commits went side by side, on fifteen machines and one etcd.
The lease was 4.5 s in the first four runs, and 4 s after. At the end `fsck` found the three copies
identical of every volume used, but for one on 92dd4d3 that it was not run on. No daemon crashed.

| fault | before | on 670e7ae |
| --- | --- | --- |
| one machine loses power | 10 | 4 |
| all five lose power | 5 | 3 |
| after one of those, a disk is empty; is old | 6; 3 | 3; 1 |
| a machine is destroyed, and replaced 50 to 70 s later | 2 | 1 |
| a machine is frozen; only its daemon is | 4; 9 | 1; 4 |
| a daemon is killed | 3 | 1 |
| a partition: both ways; one way | 7; 8 | 4; 4 |
| packets are lost, repeated and reordered | 2 | 1 |
| disks are held to 20 or 60 operations a second | 3 | 2 |
| a wall clock is stepped by an hour or two | 7 | 3 |
| etcd, or a member of it, loses power or is frozen | 4 | 1 |
| a burst, with digestion held back | 2 | 1 |

The recorder also killed and froze its own clients throughout, and volumes were moved and rebalanced.

## The three failures, on 670e7ae

- **A burst.** Eight processes offered 400 MB/s while digestion was held to 20 MB/s. They were paced
  to 13 MB/s, at up to 1 s a call. Mail beside them kept its 500 a second with a p99 of 21 ms, and
  every byte was right. On 4686ef6, with two bursts and 8 MB/s, mail was slowed too, to a p99 of 1.4 s.
- **300 processes on one index.** Besides the recorded run, `emberfs bench hot` ran from a machine
  that holds no copy, while the primary was cut off. No record was wrong and no call failed. But it is
  slow: 149 appends a second through the mount, and 28 updates a second under a lock through the
  library, on machines that were also carrying the recorded run.
- **A million stale blocks.** The primary, and a node without a copy, each read 1,000,192 blocks
  twice and kept the files open. Both daemons were frozen for 30 s, while a third machine overwrote
  every block. Reads were queued before the thaw. Each node then read every block: none was stale.
  Four reads got `EIO` at the thaw, and were made again. The node without a copy held only part of
  the data in its cache (0.8 GB of memory, when that was looked at on 03135a2).

## What was found

1. **A crowd on one mount waits over 5 s. Not fixed.** `bench hot` showed 7 s for an append and an
   fsync, so we timed each call, with the primary frozen once. With 300 processes appending to one
   file through one mount, the longest took 4.72 s (92dd4d3). With 600, 600 calls took over 5 s, and
   the longest 5.38 s (670e7ae). The kernel lets such calls through [one at a time](hot-files.md), so
   each waits for the takeover and then for its turn, which took 1.3 s at the median. The node has
   not seen a call that is in that queue. It is now stated in [semantics.md](../docs/semantics.md).
2. **Three volumes were down for 128 s, with no rule broken.** One machine's clock had been stepped
   back to before the start of etcd's new certificate. Nothing showed until all lost power: then it
   could not read the map, and recovery waits for all three copies (R13). They came back by themselves
   when its clock was right. The runbook now says so. Later runs had an older certificate, with the
   same steps of the clock, so they do not meet this case.
3. **17 breaches of Prefix that were the audit's own.** In the last seconds of one run, node 1 read
   data 2 to 3 ms *before* it was written, by the corrected clocks (in the three that were printed).
   The comparison of clocks had given no usable round trip for the last half minute, and the
   correction had been extrapolated from two samples a second apart: 156 µs a second too steeply, or
   4 ms by then. The outward halves of the later samples were sound. Corrected by those, the same
   tapes pass with the same allowance of 2.16 ms. The run was not repeated. A second reader has read the change: it
   adds measured samples where there were none, and widens no allowance.
4. **The recorder gives up reading back after 60 s**, even while it makes progress. That cut short
   one machine's reading in two runs, one of them the last with 300 processes. The other four machines
   read everything, as all five did in the other runs. The limit was left as it is.

## Not tested

- Real disks and real power cuts. The machines were virtual, and no block was ever half written.
- A loss of power in the runs with a million blocks, whose data did not fit on the disk that could
  lose it. Damaged or full disks, clocks that run at the wrong rate, and a restored map.
- Two faults at once on one volume's copies, but for partitions, losses of power to all, and the two
  frozen daemons. More than five nodes under the recorder.
- Dovecot and Postfix, and all that [promises.md](../docs/promises.md) lists as not checked under faults.
- The judge itself. The rules are the project's own: they were read in part, not written again. The
  scripts that did the faults and compared the clocks depend on those machines, and are not kept.
