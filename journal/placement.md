# Placement, repair, and a node that does not notice the fleet

> - **Problem.** A node must not pay for the size of a fleet of 1,200.
> - **Options.** Copies on any three nodes, on fixed sets of three, or within groups of twelve. One
>   elected planner or one on each primary. Every node watching the whole map, or only its own
>   entries.
> - **Decision.** Groups of twelve, a planner on each primary, and notifications only to a volume's
>   copies. Losing a rack then causes 3,840 notifications, where it caused 1.5 million.

The figures, and the commands for them, are in [scale-experiments.md](scale-experiments.md). All times were taken
on an overloaded machine.

## Groups that nobody stores

Copies on any three nodes would give each about 180 peers, and fixed threes would put a dead node's
load on two. Those were ruled out on paper, for groups of twelve with at most two from one rack. The
groups follow from the members in order of number, so there is nothing to assign, and nothing for two
operators to race over. The price is that a member is never deleted, and that changing a node's rack
regroups those after it. In the simulated fleet no node had more than 11 peers.

## There is no planner to elect

The design had one node order all repairs. It would have needed an election, the whole map, and a way
to learn who is dead. A primary knows that already from its heartbeats, and only it may change its
copies. So each plans for itself, and a drain is one word in the map. What is lost is a view of load:
a repair picks its node by hash, and `emberfs rebalance` evens things out later. "Most exposed first"
holds within a primary, not across the fleet.

A node cannot rejoin a volume in the epoch in which it left. The first test that drained a node and
rebalanced hung on that. The primary now hands over first.

## Who hears a claim

At first every node watched the whole map. A lost rack is then 1.5 million notices, and on real etcd
they slowed the claims themselves to about 2 s, the whole budget. Now a claim also writes one key for
each copy, and a node watches its own: 3,840 notices, and 0.2 to 0.4 s. Both ways remain, since a proxy
wants everything. A node without a copy finds a new primary by asking the copies, which also works
while etcd is down.

Changes of copies later went the same way, and the entries were made small: see [map.md](map.md).

## The directories above a volume

Every path began in the root volume. So its primary would have had 1,200 sessions, and its death would
have stopped all mail for a lease's term. Falling back on the map only when the root is unreachable
cures neither, and would have `stat` jump back in time. So those directories are always answered from
the map, and what the map says of them cannot be changed. The price is that their times stand still.

A node refuses such a change once it has heard of the volume, so one made in the moment of creation
can slip through.

On the way we noticed that a starting node heard of the root before the volumes inside it, so a lookup
could have found the directory that one covers. The deepest are now reported first.

## Erasing a copy

Erasing when the map no longer names the node is the obvious rule, and loses data: restore an old map,
and the only good copies are the ones that it does not name. A node erases only on the word of a
primary that holds the lease and has three sound copies at least as advanced.

A map from before a volume was made is put right by the nodes that hold it, from their journals
([restoring.md](restoring.md)).

## A hundred nodes at one door

The first run of 100 nodes failed calls before any fault. All turned to three primaries in the same
instant; each asked again every 20 ms, asked the other copies after 20 ms, and gave up its handshake
after 2 s. With backing off (7dd5cb0), the next run had no such failures, and we thought it cured. The
run after that, on a machine four times as loaded, had more than the first. Its logs showed 1,400
connections closed by the other end, so we suspected the 2 s that the *accepting* side allows a handshake.

That was a wrong guess: a run that passes logs as many, when the cluster is stopped. The scheduler's own
account gave the cause. On four and on six cores, a primary's core thread ran for 0.02 s in three
seconds and waited for 2.5 to 3. `emberfs dev` had started the nodes in the session of the script, among
hundreds of runnable clients. Linux shares the processors between sessions first, so under systemd a
node has a share of its own. With one each, the same threads ran for 0.2 s and waited for 0.5.

We first had every daemon take a session. But that changes how any small cluster is scheduled, and three
alternating runs on a busy machine could not show that the p99 was unharmed (444, 714 and 1,563 µs with
it; 238, 404 and 7,311 without). So `dev` does it, when it has more nodes than cores. The script now gives
etcd one too, and its workload and limits are as they were.

On twelve cores it passes either way. On six it still fails: two primaries logged nothing for seconds and
then woke within 25 ms of each other, which looks like a lock in the kernel held by a starved client. We
did not find which.

Another attempt never reached the check: one slow write to etcd ended `volume create` at the 259th
volume. The commands now try again.

## Pacing a rebuild

Unpaced, 600 MB were copied in 0.6 to 1.2 s, and in the two runs that began quiet the p99 of fsync went
from 0.1 ms to 1.7 and to 60 ms. So a newcomer takes 32 MB/s. We expected that pieces of 64 KB, evenly
spaced, would do better than pieces of 1 MB, and built that too. Over seven alternating runs its p99
was 0.1 to 46 times that at rest, against 0.5 to 3.7. That is noise, not a result; the simpler stayed.

Twelve clusters of separate machines at once gave enough runs to tell. With pieces of 1 MB three had 5 to
13 times their p99 at rest, and with 32 KB the worst had 2.2. That is one round of each, and the copy
took 14 s rather than 13 in a typical cluster. So a newcomer now asks for small pieces. The rate is the
node's rather than the copy's, which lets a move send sixteen small volumes at once.

## What 48 machines lose

A node of 48 did 86% of what a node of 3 did, and all was lost by 12. To tell the size of the cluster from
the number of peers, we ran twelve machines of two cores as one cluster with copies in fixed threes:

| one run each | deliveries a second | TCP segments for each | CPU for each |
| --- | --- | --- | --- |
| four clusters of 3 | 2,313 | 15.9 | 730 µs |
| one of 12, in fixed threes | 2,319 | 15.3 | 716 µs |
| one of 12, placed as usual | 2,046 | 17.8 | 801 µs |

So size costs nothing. Peers that stand by for each other put records and acknowledgements in one packet,
and others cannot. That is the price of spreading a dead node's load, and a tunnel on the same cores
makes each packet dear. With four cores it is 3%.

We also tried holding records back while two batches to a replica are unanswered. That saved a fifth of
the segments and gave 2,533 and 2,430 a second, against 2,324 and 2,148. But the host took less from the
machines during those runs, and it adds a wait to the commit path, so it was not kept.

## Thousands of volumes

Reading for this showed two costs that grew badly. Every timer of a volume woke the engine to look at all
volumes, so they now keep one beat. And a move copied one volume at a time to a node. Running 4,096 showed
that `volume remove` looked at a path before the node had heard that its volume was gone, and so waited
4.6 s for a primary in most batches: 1,400 removals took over two minutes, and now 4,096 take 42 s.
Working on 32 at once then failed a `create` at the 3,905th, since the node takes one request at a time
and the last waited too long. The command then took turns itself. Now the node lets those commits
wait side by side, which took creating from 49, 53 and 63 s to 29, 32 and 35 on three idle machines.

## A p99 of a second

Single virtual machines had shown a p99 of up to 1.1 s at Larkspur's rate. We expected a stall of ours: a
checkpoint, a compaction, or a retransmission. So the daemon logged every turn and flush over 20 ms, and a
real-time probe beside it did the same for each processor, the disk and a TCP echo.

Six machines showed nothing in 96 runs. Thirty showed it 13 times in 420. In those runs no turn of the core
took 20 ms after the nodes' first seconds, no flush over 43, and no call over 220. Nothing stalled: the machine was too slow for
the rate, and the wait was the queue. Ten were on one machine, from which the host was stealing 27 to 44%.

The other three were on another, with only 2 to 3% stolen over the run, no probe raised, and spells of under
a second in which every call took 50 to 130 ms. Its runs with under 0.8% stolen had a p99 of 9 to 21 ms, so we
believe that the host took its time in bursts. We sampled that only once a run, so this is not shown.

## Half a gigabyte of heap

A node with 11 million files had 500 MiB more than `cache_mb`. Its mappings told where. 256 were the journal's
image, which we had forgotten to count. And glibc's arenas held about 790 MiB for a RocksDB that was using about 300,
while Rust's side, on mimalloc, held 110. Flushes, compactions and fetches each fill the block cache, and an
evicted block goes back to the arena of the thread that made it. With mimalloc as `malloc` too, the total
stayed level from 2 to 4.8 million records, where it had grown all the way. We did not try limiting the arenas.

## Trying the promises on six nodes

We set up six nodes in three racks by `init` and `enroll`, on an etcd with TLS and client certificates,
and tried each thing that is promised of a fleet. Restarting every node in turn, draining and
rebalancing failed none of 3,876 rounds of create, fsync, rename, read and unlink over 60 volumes.
Garbage, a missing certificate, an expired one and another cluster's node were each refused and logged.
A snapshot from before a drain, restored with `etcdctl`, was put right to the last entry.

What fell short was a node that is down. It leads nothing, so `volume create --spread` gave it every
new volume. `rebalance` stopped at the first move to it, and `volume move` waited for ever. The map
does not know who is down, so the commands now try to connect: they place nothing there, and make the
other moves. Draining a forgotten node used to take it back without a word.
