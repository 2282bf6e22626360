# Experiments at scale, before release 0.3

These are the runs behind [the manual's figures](../docs/scale.md), with what went wrong in them. "Now" and "as shipped" mean the time of each run.

The target is the fleet of Larkspur, the mail provider for which emberfs was designed: 1,200 servers and
about 38,000 volumes. Each figure here is **measured** on real processes, **simulated** on the shipped
protocol code, or **extrapolated**. Times were measured in two environments, and should be compared only
within one:

- **Virtual machines** with four cores unless stated, which also run the tunnel that carries their traffic. A round
  trip takes 1 to 2 ms. One machine's processor may be twice as fast as another's, and speeds vary
  between runs.
- **One busy machine**, shared with compilers and other tests. The load does not affect counts or memory
  use. It does affect times, which are therefore upper bounds.

## 120 separate machines lose a rack (measured)

    scripts/audit/drive site.json rack --rack r5 --run ssh --fault ./my-faults

Two clusters of commit cbe7590 ran side by side: 120 machines in 12 racks of ten, and 12 machines in 12 racks of one.
Each had TLS, and three members of etcd with a user for each node. A machine had **one core**, which it shared with the
mail processes and the network tunnel, and 4 GiB. Each led 32 volumes of about 5 MB, and its 40 processes made 200
deliveries a second through the library. [The audit's README](../scripts/audit/README.md#a-rack) has the set-up.
These figures are from one run.

**Work per node does not grow with the cluster.** A cell has the median over the nodes, in 40 s without a fault.

| | 12 nodes | 120 nodes |
| --- | --- | --- |
| the daemon's processor time for a delivery, as primary and as replica | 1.35 ms | 1.29 ms |
| TCP segments for a delivery | 59 | 56 |
| connected peers | 11 | 11 |
| heap, with 192 MiB configured | 174 MiB | 183 MiB |
| a delivery's p50 and p99 | 3.9 and 33 ms | 3.4 and 29 ms |

At this low rate most of the packets are heartbeats. An idle node with 96 copies sent 6,900 segments a second, and its
daemon used 7% of the core. The node that had created the volumes was connected to all 119 others.

One rack was then destroyed, while every node took mail. The surviving nodes also appended to each of that rack's
volumes and fsynced, five times a second. `repair_after_s` was 10.

| | 12 nodes | 120 nodes |
| --- | --- | --- |
| nodes, primaries and copies that were lost | 1, 32, 96 | 10, 289, 979 |
| **the longest wait** for one of the rack's volumes | 3.26 s | **3.36 s** |
| fsyncs to those volumes; failed; lost | 12,895; 0; 0 | 128,097; 0; 0 |
| **the other nodes' p99** in the 90 s around the loss: the median node, and the worst | 44 and 65 ms | **37** and 276 ms |
| their longest delivery; failed deliveries | 0.16 s; 0 | 0.45 s; 0 |
| **from the loss until every volume had three copies**, to within 3 s | 28 s | **67 s** |
| the median node's p99 afterwards | 26 ms | 22 ms |

The worst node also watched the repair, by asking every other node every few seconds. On the others, no
delivery took over 0.26 s. With so little data, the time to three copies is mostly that of changing 979 memberships.
[Larger volumes](#mail-during-a-rebuild-measured-virtual-machines) take longer.

The other 110 machines then lost power together, and were started together. **Every volume had a primary again after 20 s.**
Last, each of them ran `volume create` for 32 more volumes at the same moment. That overloaded etcd for 30 s, and 71 of the
commands failed. All volumes were healthy 2 s later. Before cbe7590,
[etcd did not recover](map.md#an-overloaded-etcd-must-recover) from this. One command created 3,840 volumes in 54 s.
A command then wrote 32 entries to etcd at a time. It now writes one, and neither figure has been measured again.

Two nodes of the 120 had trouble before any fault was injected. One daemon did not run for over a second and then lost its
leases, in a period when its host stole 3.9 s of processor time. That node failed 78 deliveries, and one took 6.5 s, including
its time in the benchmark's queue. The other node handed over its volumes while the test filled them, as a node with a slow
disk does. We traced neither further.

## 3, 12 and 48 separate machines (measured)

    emberfs exec -- emberfs bench mail --dir /mnt/emberfs/VOLUME/m --mailboxes 1000 \
        --rate 1667 --seconds 8 --warmup 2 --spin 0          # and --rate 0, on all machines at once

The same 48 virtual machines ran in turn as sixteen clusters of 3, four clusters of 12 and one cluster
of 48, with TLS and three members of etcd. Each machine is the primary of one volume, in which its 40
processes open, append, fsync and close files. A table cell has one figure for each run. Each p99 is the
median over the machines.

| machines | at 1,667/s: p99, ms | flat out: mean per node, /s | p99, ms | TCP segments a delivery |
| --- | --- | --- | --- | --- |
| 3 | 10.3, 8.0, 9.1 | 3,877, 4,060, 4,092 | 23, 22, 22 | 16.8 |
| 12 | 10.6, 10.5 | 3,726, 3,826 | 24, 24 | 18.7 |
| 48 | 13.3, 9.9, 8.5 | 3,670, 3,952, 4,045 | 25, 23, 22 | 18.8 |
| 48, with copies in fixed sets of three nodes | 34.9 | 4,159 | 21 | 16.6 |

**A node in a cluster of 48 has 97% of the throughput of a node in a cluster of 3** (95, 97 and 99% in
the three rounds). No call failed. The missing 3% depends on the number of a node's peers, not on the
size of the fleet: with only two peers, records and acknowledgements share packets. The loss is greater
where packets cost more. On machines with two cores, an earlier version reached 86% ([the
journal](placement.md#what-48-machines-lose)).

At 1,667 deliveries a second, a few machines had a p99 of 0.1 to 1.1 s, at every cluster size. **The
main cause is CPU steal by the host.** These machines are 60% busy at that rate, so one that loses a
third of its CPU time cannot keep up, and deliveries queue. We made 14 more runs on each of 30 machines:

| CPU time stolen | runs | median p99, ms | worst | runs over 100 ms |
| --- | --- | --- | --- | --- |
| under 1% | 270 | 7.2 | 83 | 0 |
| 1 to 5% | 116 | 9.9 | 400 | 3 |
| 5 to 20% | 22 | 12 and 25, below and above 10% | 47 | 0 |
| 20 to 45% | 12 | 210 | 940 | 10 |

The three slow runs in the second row were all on one machine, and their cause is [not fully
known](placement.md#a-p99-of-a-second).

One of the 48 machines was then destroyed, while all ran at full speed. A process on another machine
that was writing to the lost primary's volume waited 4.03 s, and got no error. (The lease term was 4 s
in that version, and is now 3 s.) With `repair_after_s = 10`, the machine's three volumes had three
copies again 36 s after the loss. Meanwhile the other 47 machines averaged 3,962 deliveries a second,
and their longest call took 115 ms.

## 1,200 nodes lose a node, then a rack (simulated)

    cargo run --release -p emberfs-placement --example outage -- 30 5 950
    cargo run --release -p emberfs-placement --example outage -- 1200 40 38000

This runs the replicator, placement and planner in virtual time, without the file system above them.
A message takes 0.2 ms, a flush 0.5 ms and the map 10 ms. Each volume gets a write every 2 s.

| | 30 nodes | 1,200 nodes |
| --- | --- | --- |
| messages a second from a node: mean, most | 306, 328 | 326, 329 |
| the same while a rack is lost | 567, 664 | 366, 693 |
| peers of a node, at most (two connections each) | 10 | 11 |
| the protocol's memory in a node | 581 KiB | 587 KiB |
| a node is lost: volumes, and the nodes that take them | 31 to 5 | 31 to 8 |
| a rack is lost | 172 to 24 | 1,280 to 200 |
| from lease expiry until the last volume is served | 32 ms | 32 ms |
| volumes with two copies in one rack, after repair | 0 | 0 |

In this simulation the node is repaired before the rack is lost. If both are lost together, a volume
with a copy on each is unavailable until one of them returns.

## etcd's load when a rack is lost (measured, busy machine)

    cargo run --release -p emberfs-map --example rack

A *claim* is the compare-and-swap in etcd by which a replica takes over a volume. Three members of etcd
3.4 hold 38,000 volumes, and 1,200 clients watch them as nodes do. Three racks are lost in turn. Each
loss causes 1,280 claims at once, and then 1,280 changes of membership.

| | slowest swap | notifications sent | all delivered after |
| --- | --- | --- | --- |
| claims | 431, 308, 492 ms | 3,840 | 0.72, 0.66, 0.75 s |
| changes of membership | 68, 89, 149 ms | 5,120 | 0.36, 0.38, 0.36 s |

Claims begin a second before the leases expire, so etcd should add nothing to the simulated 32 ms
(extrapolated). All members of etcd were then restarted. etcd answered after 1.7 s. Every watch had
resumed 0.2 s later, and no client had to list the whole map again.

## A member of etcd freezes (measured, busy machine)

    scripts/frozen-etcd DIR 1.85 1.85 1.85

The primary of 32 volumes is killed, and etcd's leader is frozen at about the worst moment, just before
the claims. The table counts the trials by the time from the lease's expiry until the last volume is
served:

| etcd's timeouts | trials | under 0.1 s | to 1 s | to 2 s | longer |
| --- | --- | --- | --- | --- | --- |
| its defaults | 30 | 20 | 8 | 2 (1.1 and 1.7 s) | none |
| its defaults, in an earlier version that claimed again after a lost reply | 8 | 3 | 2 | 2 | **1 (2.6 s)** |
| halved, as [deploy.md](../docs/deploy.md) advises | 10 | 10 | none | none | none |

In some of the fast trials, the claims finished before the freeze. With etcd's defaults, its election
takes 1 to 2 s, and a second more for each split vote. Claims begin a second early, which covers one
split vote. **The 2.6 s came from two split votes in a row, and can happen again.** With a frozen
follower, or a leader that froze 4 s earlier, 32 claims took at most 0.2 s (`cargo run --release -p
emberfs-map --example claims`).

## What a node keeps of the map (measured, busy machine)

    scripts/whole-map DIR

A node that holds 96 copies was restarted three times with each size of map:

| the map holds | heap when idle | from start to healthy |
| --- | --- | --- |
| 30 nodes, 950 volumes | 27 MiB | 0.14 to 0.28 s |
| 1,200 nodes, 38,000 volumes | 33 to 37 MiB | 0.8 to 1.4 s |

The large map costs 1.24 to 1.37 times the memory of the small one. A node keeps a short row for every
volume, so that it can resolve any path while etcd is down. It is notified only of its own volumes'
takeovers and repairs. **Three costs still grow with the fleet:**

- the rows themselves;
- one listing of the whole map when the node starts, or after etcd is restored;
- a notification to every node when a volume is created or removed, or a node's entry changes.

A node on which `emberfs events` or `/events` has been used keeps and follows the whole map, so use
those on only a few nodes.

## Thousands of volumes (measured, busy machine)

    scripts/thousands DIR

Six nodes hold 4,096 empty volumes, which is twenty times as many per node as Larkspur has. The
machine's load average was over 100.

| | |
| --- | --- |
| `volume list` | 0.2 s |
| `volume move`, all to one node, which must copy about half | 98 s |
| `rebalance` afterwards, 3,414 moves | 85 s |
| a node at rest with 2,000 copies | 8% of a core, 65 MiB |

We also ran all six nodes and etcd on one idle virtual machine of four cores, and repeated that on three
machines. `volume create --spread` took 29 to 35 s, and `volume remove` took 18 to 20 s. An earlier
version that committed one step at a time took 49 to 63 s to create the volumes.

## 100 real nodes under `emberfs check` (measured, busy machine)

    scripts/hundred DIR

100 nodes in ten racks hold 400 volumes, with TLS and real etcd, and disks on tmpfs. Clients on every
node work on the same three volumes, while one node joins, one is drained and one is killed. The clients
start about 900 processes a second, which keeps twelve cores busy. The second column matters because
Linux's scheduler shares the CPU between sessions (`setsid`) before it shares it between processes.

| dedicated cores | each node in its own session | calls | the longest wait | verdict |
| --- | --- | --- | --- | --- |
| 32, idle; a term of 3 s, at `a08919c` | yes, as shipped | 842,590 | 3.49 s | **passes** |
| 12 | yes, as shipped | 701,690 | 4.16 s | **passes** |
| 12 | yes, as shipped | 758,270 | 4.30 s | **passes** |
| 12 | only its daemon | 727,299 | 4.21 s | passes |
| 12 | no | 1,027,591 | 4.73 s | passes |
| 12, beside a load of about 300 on the rest; a term of 3 s | yes, as shipped | 402,098 | 5.06 s | **one call over 5 s**, before any fault |
| 6 | only its daemon | 375,915 | 8.41 s | 53 calls over 5 s, 112 failed before any fault |
| 6, 4 | no | | | did not finish: etcd and the nodes were starved |

No run that finished gave a wrong answer or lost a write. The dead node's 15 copies were rebuilt in 5 to
18 s, and the median node's heap was 13 to 18 MiB. **A node that is starved of CPU for seconds still
misses the 5 s limit on a call**: see [the
journal](placement.md#a-hundred-nodes-at-one-door).

## A node with Larkspur's mailboxes (measured, virtual machines)

    emberfs exec -- emberfs bench mail --dir VOLUME... --mailboxes 750000 --companions 4 --keep \
        --rate 1667 --seconds 15 --warmup 2 --spin 0         # scripts/many-mailboxes, but on three machines

Each of three nodes is the primary for 750,000 mailboxes in 32 volumes, and a replica for 1.5 million
more. A mailbox is five files, none of them empty. That makes 11.25 million files and 20 GiB on each
node, which has 16 GiB of memory, 512 MiB of caches and a journal of 256 MiB. All three nodes deliver at
once, and a table cell has one figure for each node.

| | p50, ms | p99, ms |
| --- | --- | --- |
| open, append and fsync at 1,667/s, skewed | 5.0, 4.7, 3.9 | 18, 13, 30 |
| the same, uniform | 7.8, 4.3, 4.1 | 29, 11, 10 |
| for comparison, on 1,000 of its mailboxes that are new | 4.4, 3.0, 3.0 | 12, 8, 7 |

All nodes sustained the rate, and no call failed. Creating the files took 21 to 27 minutes. In a second
trial, two of the nodes had p99s of 9 and 17 ms with skewed traffic, 18 and 15 ms with uniform traffic,
and 7 and 11 ms on new mailboxes. The third node lost 10 to 22% of its CPU time to the host, and had
p99s of 87 and 707 ms.

**A node's memory use is about the sum of `cache_mb` and `journal_mb`**, because the journal has an
image in memory. It was higher before RocksDB was given the same allocator as the rest of the daemon
([the journal](placement.md#half-a-gigabyte-of-heap)):

| MiB, on three nodes, with 768 configured | before | now |
| --- | --- | --- |
| making mailboxes, after 2.5 million records | 782 to 785 | 744 to 756 |
| after about 5 million | 878 to 912, and growing | 762, and level |
| all made, and delivered to | 1,430 to 1,640 | not measured |
| restarted with all of them, and delivered to for three minutes | not measured | 790 to 910 |

One node was then killed, and its kernel's caches were dropped. It was running 0.20 s after it was
started (0.20 to 0.25 s in the second trial), and healthy after 0.47 s. A Larkspur node holds 150 GB, so
much less of its data would fit in memory than in this test.

## Mail during a rebuild (measured, virtual machines)

Twelve clusters of four nodes ran at once. In each, a primary delivers 1,667 messages a second while it
copies 400 MB to a node that is also a replica for that mail. `scripts/rebuild DIR` runs a similar test
on one machine.

| chunk size | median p99: before, during, after | during, over the mean of the other two, in each cluster |
| --- | --- | --- |
| 32 KB, as shipped | 8.2, 10.3, 7.2 ms | 0.3, 0.4, 0.8, 0.9, 1.0, 1.1, 1.1, 1.1, 1.1, 1.5, 1.8, 2.2 |
| 1 MB | 5.5, 10.6, 5.4 ms | 0.5, 0.7, 1.2, 1.2, 1.4, 1.4, 1.4, 2.0, 2.0, 5.4, 9.1, 13.1 |

The target is a p99 during the rebuild of at most twice the usual p99. Eleven of the twelve clusters met
it, and the ratios below 1 show how noisy the measurement is. Twelve more trials ran one after another
on one cluster, with the same pacing, while the host stole at most 4% of the primary's CPU time. Their
ratios were 0.94 to 1.35, and their usual p99 was 5 to 11 ms. **The target has not been shown on
hardware whose usual p99 is a tenth of a millisecond.**

A node receives the first import of its new copies at 32 MB/s, and a primary rebuilds one copy at a time. A dead node's ten
peers therefore rebuild its 150 GB of hot data in eight minutes at best, and each further terabyte in
about an hour (extrapolated).
