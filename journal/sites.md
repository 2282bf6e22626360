# Sites above racks

> - **Problem.** Larkspur's 1,200 servers are on three sites, and one may be lost in the busiest hour. With sites given as racks, a group had
>   six nodes, a dead server had one peer to be rebuilt on, and a lost site started 38,000 rebuilds into the other two. Primaries never moved back.
> - **Options.** For repair: stay within the site; a limit on the rate; a failure detector for sites. For primaries: remember a home; push by load; pull by load.
> - **Decision.** Groups of sixteen in each site, repair within the site while three quarters of it answer, and work stealing of primaries.
>   An operator may give up a site in advance, and each node withdraws that when it returns.

## Groups

A volume has one copy in each site, so only the nodes of a dead node's own site can take its copies. With sixteen, the survivors are 89% full
if they were 83%, and with eight 95%. The price is 32 peers where there were 11.

Groups still follow from the members in order of number, by first fit. That keeps them stable as the fleet grows, and has a flaw that sites make worse.
Ten racks of forty, numbered rack by rack, fill twenty groups from the first eight racks, and leave twenty groups of four for the last two. Numbered across the racks
they give 25 full groups. Any rule that fixes the first case must know the racks that are still to come, so the guide says how to number instead.

Sites count only once every node has one. So a fleet that is being given sites changes its groups once, and not with each node.

## When to rebuild

A primary sees that a replica is silent, but not whether its site is. It has replicas on most of that site's sixteen nodes only if it leads many volumes.
So while a replica fails, its primary probes that replica's neighbours once a second, with the message that `give-up` already used.

The rule was first "three quarters of the group's nodes in the site". With two nodes in a site that can never hold, since one of them is the dead one. It now counts the *other* nodes.
A neighbour counts once it has answered for `repair_after_s`. Otherwise a site whose servers return over half an hour would have its last quarter rebuilt as soon as the
twelfth was up. A limit on the rate alone was ruled out on paper: it would still fill the surviving sites, only later.

## Primaries

The replica with the longer log takes over, so a site's volumes fall to the survivors at random. We had expected to cure that with a better order of the copies.
But under load that order hardly ever decides.

Remembering each volume's home would need a field that the map's frozen entry lacks, or memory that a rolling reboot erases. And it would do nothing for the survivors. Leveling by count
does both jobs. If the loaded nodes pushed, all 32 peers of a returning node would push at once, on old news of its count. So the short node asks one peer at a time, and the peer compares with its
own count. Each handover lowers the sum of the squares, so they end.

These are from `tests/sites.rs` in `placement`, which runs every node's planner and leveler, with 32 volumes for each node:

| volumes that a node leads | 48 nodes | 1,200 nodes |
| --- | --- | --- |
| after the takeovers alone | 40 to 53 | 38 to 60 |
| two minutes later; handovers for each survivor | 47 to 49; 2.2 | 47 to 49; 2.4 |
| after the site's return; handovers for each volume that it had lost | 32; 1.15 | 31 to 33; 1.17 |
| copies rebuilt | 0 | 0 |
| a node's messages a second for this: at rest; without the site | 1; 17 | 1; 17 |

A node gets back its share, and not the same volumes. It counts volumes and not their load, as `rebalance` does. It undoes a `volume move` that leaves two nodes two apart,
though with another volume if it can. That is why a cluster without sites [levels only displaced volumes](balance.md).

## One group of 48 nodes

This is one run of `scripts/lose-site`, an optimized debug build on one machine with a load of about 20. The disks were tmpfs, and etcd had one member.
Each node led 32 volumes, and a client on a surviving node fsynced twice a second to each volume of the first site. Its sixteen daemons were killed within 0.26 s.

| | |
| --- | --- |
| its 511 volumes were served again, counted from the last kill, with leases of 3 s | median 2.92 s, worst 2.94 s |
| volumes that a survivor led: 8 s after the loss; 5 s later | 44 to 52; 47 to 50 |
| after the site's start, until every node led 31 to 33 | 73 s, of which the first 20 were its wait |
| a delivery's p99 and worst while primaries moved | 13 ms, 181 ms |
| fsyncs; failed; lost; copies rebuilt | 92,861; 0; 0; 0 |

The audit's `sites.plan` loses a site of its five servers, gives it up, reboots a third server, and brings the site back one server at a time. It then cuts off a second site, and freezes the last.
Two runs kept every promise, and their takeovers ended at most 0.32 and 0.23 s after expiry.

## 96 nodes on ten cores

Both runs shared their ten cores with compilers and other tests, at a load of 150 to 230. A first attempt was abandoned, since every node polled; the script now turns that off.

With 32 volumes for each node and no clients, the survivors led 47 to 49 within 28 s of the loss, and all led 31 to 33 within 72 s of the return. Creating the 3,072 volumes took four minutes.

With 8 volumes and 20 deliveries a second for each node, the usual p99 was already 161 ms. It was 1.24 times that from 10 s after the loss, which says little.
The 256 volumes were served 0.24 s after expiry in the median, and **2.04 s at worst. Two of 68,353 fsyncs on survivors failed**, none was lost, and no copy was rebuilt.
Calls to etcd were timing out, before the site's return and during it. It shared a scheduling session with all the clients, and now has its own; the run has not been repeated.
The failures show that the limit of 2 s is too kind: calls fail 4 s after their primary fell silent, which is 1 s after expiry.

A node was connected to at least 47 others, and not only to the 32 with which it can share volumes.

## The question for separate machines

With real round trips and three members of etcd under TLS, of which one is lost with the site, is every volume served within 2 s of expiry under load? Is the survivors' p99 back within
1.5 times its usual after 10 s? And what do 32 peers cost a node, given that eleven cost 3 to 12% ([placement.md](placement.md#what-48-machines-lose))?

One machine cannot tell, since its nodes share their cores, and the survivors inherit those of the lost site. Groups share nothing but etcd, so one group of 48 is the smallest cluster that can.
[The audit's `sites`](../scripts/audit/README.md#a-site) has the steps. It also times the main job beside a floor that pays the same round trip, and one server's rebuild.

## 48 machines

The answers are yes, no, and 6 to 8% of a loaded daemon's processor time. [scale.md](scale-figures.md#a-lost-site) has the method. We lost the site five times, each time with etcd's leader.
None of 5.9 million fsyncs on the survivors failed or was lost, nor any of the 126,000 that were recorded on the lost site. Every probe's file held its messages once and in order.

| run, in order | served after expiry: median, worst | over 0.5 s | median p99 before, and 10 to 20 s after | survivors whose p99 was then over 1 s | longest delivery |
| --- | --- | --- | --- | --- | --- |
| 1. guests | 0.09, 0.44 s | 0 | 25.7, 44.0 ms: 1.71 | 4 | 12.7 s |
| 2. guests, a term of 1 s | 0.13, 0.51 s | 1 | 27.0, 43.1 ms: 1.60 | 4 | 13.6 s |
| 3. leases | 0.05, 0.94 s | 15 | 20.1, 16.2 ms | 1 | 12.7 s |
| 4. leases | 0.04, 0.73 s | 25 | 11.7, 19.4 ms: 1.66 | 1 | 4.7 s |
| 5. guests, the new leveler, `opt-level` 2, no ballast | 0.11, 0.44 s | 0 | 23.5, 37.8 ms: 1.61 | 0 | 0.8 s |

Run 3's p99s mean nothing. We had reloaded all 48 nodes at once to change the setting, which left the shares uneven, and 120 primaries moved every ten seconds until just before the loss.
For the same reason, only 416 of its volumes had a probe. A delivery's time counts from when it was due, so the long ones are queues and not single calls.
The term of 1 s caused no needless takeover in its two minutes.

**The leveler moved the wrong volumes.** In run 1, some nodes' p99 rose to seconds about 8 s after the loss. We first suspected slow replicas. But the logs showed that these nodes had just given away their busiest volume.
The leveler chose the volume that it had led longest, and so one of the survivor's own. The benchmark does not follow a primary, so its calls then crossed sites, and could not keep up. Real sessions would have to move, or be as slow.

A node now gives away what it took over. If the asker can take none of those, it is refused once, and so tries its other peers first. In run 5, one of 79 handovers moved a survivor's own volume, against 70 of 83 in run 1.
In the model of 240 nodes it is 10 of 358, against 209 of 368. The price is a slower return: 93 s against 74 to 78.
The return still moves busy volumes, as it must. Clients that stayed on the survivors saw their p99 go from 15 to 90 ms during the first one, at 200 deliveries a second, and no call failed.

**That did not cure the median.** With three copies a commit waits for the faster replica, and with two for the only one. In run 5, the hosts took over a core from five survivors.
The 14 nodes that had a copy of one of their three busiest volumes on those had p99s of 42 to 332 ms, and the other 18 had 17 to 42 ms. So machines of even speed may meet the target, but we have not shown it.
All the late takeovers of runs 3 and 4 had a copy on one machine, which was losing 2.7 of its four cores. The worst of the others took 0.24 s.

The load does not move the lost site's mail to the survivors. A separate run did, a minute after the first loss: their median p99 was 40 ms at 700 deliveries a second, and 38 ms at 1,050. The worst node's was 1.0 and 7.2 s.
Their heaps had by then grown from 380 to 780 MiB, where `doctor` expects 768. They shrank after the return. A longer absence under load has not been tried.

**Peers cost packets at rest.** Against copies in fixed threes, 32 peers add 8,000 to 10,500 segments a second and 0.03 to 0.06 cores of the daemon, at any of the three loads.
These are single runs, twenty minutes apart, and only the one with 32 peers had ballast.
A silent site costs more than a live one: an idle daemon used 0.15 cores against 0.09. Each link dials again every 0.1 s and keeps each attempt for 2 s, so one node had 1,390 half-open sockets.
A link now keeps three attempts instead of 21, which would be about 200 sockets there. The two newest reach a returning peer as soon as before, if the round trip is under 0.2 s. The oldest has its 2 s, for a slower network.
We did not dial less often, or let one shard dial for all. Either would save the processor time too, but would delay the end of a cut.

A first set of runs of the main job as a guest, with 32 peers, is not in scale.md, since we kept only its last round. That had a p50 and p99 of 12.2 and 31 ms, against the floor's 5.6 and 15.
The set that is shown ran among the fixed threes.

## Giving up a site

While a site is away, any reboot of a survivor can make a recovery wait for the lost copy (R13), and so can a restart that forgets an earlier `give-up`, which was kept in memory.
The statement is now a field of the node's entry. It lets two rebooted copies recover alone, so a disk that went back among them would go unnoticed. Hence:

- It is refused until both other copies have caught up, when the lost one has nothing that they lack. It is never automatic.
- It must not outlive the outage. The node clears it before it serves its first read of the map. Its peers also disregard it once they have heard the node, in case that cannot reach etcd.
  We did not let the peers clear it, since 32 writers with old entries could overwrite an operator's `drain`.

One case is left. A node returns without ever reaching etcd, and is lost again; then its peers restart, and one of their disks has gone back.

Asking each of 400 nodes' peers whether they hear it would take 2 s a node. So `give-up` and `ok-to-stop` make one survey, in which every primary lists its sound copies and whom it hears.
