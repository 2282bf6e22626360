# Fewer messages for each commit

> - **Problem.** With every node loaded, sending, receiving and the replicas' turns are about two fifths of the engine's time. [A fleet of small machines](where-the-time-goes.md#249-servers-with-the-mirror-and-the-commit-lane) fell behind, and sent 88,000 TCP segments a second from each.
> - **Options.** One connection for each peer. Merged heartbeats. Notices that ride on records. One replica that gets its records in batches.
> - **Decision.** On a busy node whose replicas are far away, one of them trails. Probes wait as long as acknowledgements usually take. That removes a third of the segments.
>   One connection for each peer [is written](one-connection.patch). It removes up to a third more, but is left out until real machines have tried it.

[The second attempt](#the-second-attempt-among-far-replicas) made that decision. The first, on an idle machine with near replicas, had adopted nothing, and comes first here.

The runs had 32 virtual processors, at `opt-level = 2` without assertions. Variants alternated every 400 ms within a run.

## What is sent

We counted messages on twelve nodes, of which three had a quarter of a server's load. These are for the whole cluster, in a second.

| records | probes | acknowledgements | heartbeats and promises | read hints | sessions | TCP segments |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 7,447 | 1,182 | 8,612 | 9,198 | 953 | 2,000 | 27,000 |

- **One connection for each peer.** A server sends 7,200 records and as many acknowledgements a second. With 32 peers, those for one peer are 2 ms apart, and a pass over the shards takes under 0.1 ms. So hardly any would share a send.
  Only a cluster of three would gain. The fleet's page had expected otherwise, without doing this sum.
- **Heartbeats** already share the first shard's link, and the same instants. The other messages leave 7,000 segments for 9,198 of them and for all of TCP's own acknowledgements.
- **The commit index** already rides the next record. It needs a probe only after 50 ms without one, which is rare at the whole load.

So a commit costs two records and two acknowledgements, and little else. Only the race between the two replicas could go.

## One replica trails

In that trial, once an engine thread averages over 85%, one replica gets a volume's records when they weigh 22 KB, or after 20 ms. A record that is still uncommitted after twice the usual time goes to both, and they change places.
It changes no message. In virtual time it saves a third of them, at any distance. These runs forced it on and off. Times are the p99 in ms of the median slice.

| | the engines' time in turns, in cores | p99 |
| --- | --- | --- |
| every node at 80%, in a steady burst, tmpfs | 6.44 to 5.69; 8.57 to 7.64 | 1.03 to 1.01; 5.8 to 4.7 |
| at 85%, 1 ms apart | 8.14 to 7.38 | 3.8 to 3.3 |
| at 70%, with two threads each | 4.85 to 4.45 | 2.1 to 2.3 |
| every node at 80%, disk | 5.92 to 5.25 | 2.5 to **3.3** |
| one node loaded, disk | 2.40 to 2.22 | 2.0 to **2.6** |
| one thread each, 85% busy, 1 ms apart | 2.56 to 2.61 | 7.5 to 6.8 |

So it saves about a tenth of the work, and on disk it adds a third to the p99, since a commit can no longer pass over the slower flush. That is why it was meant only for overload.
**But a saturated node did no more with it:** 20,800 operations a second against 21,900 among three nodes, and 25,200 against 25,300 among nine. Our reading is that long passes make batches anyway, and hold up
acknowledgements until the records have gone to both.

An independent check paused each replica, slowed each disk and killed the primary, and found nothing lost or wrong. It could not show that trailing had begun, since nothing reports that.
It also saw that if the primary's own disk is slow but not sick, every commit waits for the second replica's batch.

## Other trials on the way

None gained beyond the noise, which is about a fifth of a p99. All are on disk unless they say otherwise.

| tried | p99 in ms, before and after |
| --- | --- |
| The first engine thread yields to the flusher after every pass | Better in three runs, and worse in five. The first two had promised 14 and 23%. |
| The flusher has real-time priority on that thread's processor, which collects its results | 1.6 to 4.9 |
| The same, and it waits for its own writes | 1.6 to 3.4 |
| It has real-time priority and no fixed processor | 1.59 to 1.47 in one run, and 2.35 to 2.66 with every node loaded |
| A large message enters 128 KB at a time, or has two shares on their way | 1.77 to 1.76 or 1.73, but 2.4 to 3.1 or 3.0 with every node loaded. Such a delivery is a fifth quicker. |
| No read hints for the replicas | 1.93 to 1.75; on tmpfs 0.68 to 0.67 |

## The second attempt, among far replicas

On 24 machines a server sent 85,000 segments a second, against the floor's 31,000. Both figures include the tunnel's own.
`scripts/crowded` counts only the node's. A server makes about 3,600 group commits a second, so the least is 7,200: one record and one acknowledgement for each.
Bare replication to two replicas needs 12,400 for its 3,100 writes.

These are node 1's messages a second, in two samples of one run each. The machine was so busy that the node made only about 1,100 writes a second, in both.

| | records | probes | acknowledgements | heartbeats, promises and journals' reports | hints | segments |
| --- | --- | --- | --- | --- | --- | --- |
| before | 2,540; 2,670 | 1,010; 1,410 | 2,520; 3,010 | 2,170 | 320 | 8,600 |
| with trailing and patient probes | 1,450; 1,970 | 80; 130 | 950; 1,070 | 2,170 | 310 | 4,200 |

The first count had missed two things, since it was made on a fast link at a quarter of the load.

- **Probes grew with the load.** One left 10 ms after the last record, if that was still unacknowledged, and drew an answer. So slower nodes sent more. The wait is now twice the time after which an acknowledgement is late.
- **One large message counted as a burst.** Its acknowledgements then took a second connection, so TCP acknowledged both separately, and each shard had such a connection to most peers. A burst now needs 1 MiB.

Hints also wait up to 100 ms for a ride. Heartbeats cost about 60 segments a second for each peer, and TCP's bare acknowledgements are a fifth of all. Both are as they were.

### When a replica trails, and which

| question | choice | why |
| --- | --- | --- |
| When? | From 600 group commits a second on the node, if most heartbeats to both replicas take over 1 ms | The first attempt went by the threads' load. With near replicas the race is worth a third of the p99. The time of a commit would be a poor sign, since it rises when a disk stalls, which is when the race pays. |
| Which? | The slower to acknowledge, with a margin of a quarter against flapping. A thin copy always. | The other has the longer log, and so takes over. |
| For how long? | Until the next multiple of 40 ms, with a phase for each peer, or 48 KiB | TCP acknowledges the last reply by itself after 40 ms. |
| What if the other is late? | After its mean time and twice its deviation, the record goes to both. So do all others, until it and the primary's own disk have caught up. | The first attempt had not watched the primary's disk. |

A confirmation follows the same choice. It used to ask the second replica after 200 µs, which at a distance was always.

These are three alternating runs at the whole load on an idle machine, whose host stole up to 0.8 of a core, and most from the second row. Times are in ms.

| | writes a second | p50 | p99 | segments a second | the tunnel's cores |
| --- | --- | --- | --- | --- | --- |
| before | 2,814; 3,021; 3,025 | 29; 20; 14 | 567; 344; 138 | 15,500 | 0.46 |
| patient probes | 2,972; 2,933; 2,986 | 20; 25; 27 | 320; 448; 352 | 14,200 | 0.46 |
| and trailing | 3,081; 2,901; 3,078 | 14; 11; 11 | 385; 115; 189 | 10,600 | 0.37 |

The engine's threads were saturated in all three, so their time did not fall. The gains of the changes to hints, bursts and confirmations were not measured by themselves.

**The price.** A commit whose replica stalls takes about twice as long, once. A committed record is on only two copies for up to 40 ms longer.
And if one site is clearly the nearer, it takes over all of a lost server's volumes, until they are levelled.

**An independent check** found no lost fsync and no stale read. Packet counts showed that a replica trailed. It killed, paused and cut off each copy, with both kinds of clock, in sites, with a thin copy and beside 0.6.
Takeovers ended within 3.1 s of the fault. Beside a thin copy, no fsync was confirmed while the other site was frozen for a quarter of a second. Its disks were tmpfs.

It also narrowed the trailing replica's link to 8 Mbit/s, far below the volumes' writes. Writes on sound servers then got `EIO` after about 4 s, but only while that replica's node read their files.
The build from before this change did the same. We suspect that recalls of its read leases queue behind the records.

### One connection for each peer

In [the patch](one-connection.patch), while the node works to [a beat](pace.md), all shards post their records and acknowledgements to the first shard. That writes each peer's once in a turn.
Heartbeats already took that way, so it needs no new message. The first attempt's sum had assumed short passes.

These are three alternating runs of a prototype, at the whole load on an idle machine with a quiet host. Times are in ms.

| | p50 | p99 | segments a second | cores in all | the tunnel's |
| --- | --- | --- | --- | --- | --- |
| each shard has its own links | 9.3; 10; 10.4 | 54; 141; 76 | 10,750 | 4.70 | 0.37 |
| the first shard's, without waiting | 10.7; 9.2; 9.6 | 178; 36; 44 | 6,900 | 4.55 | 0.30 |
| the first shard's, held for 1 ms | 10.9; 11; 11.1 | 29; 39; 45 | 4,050 | 4.40 | 0.23 |
| a shard for each peer, held for 1 ms | 11.4; 13.1; 11 | 32; 55; 36 | 3,900 | 4.48 | 0.25 |

Holding records would break the rule that they are shipped within 0.5 ms (R2). So the patch holds only acknowledgements and heartbeats, for two beats.
At half the load on a busy machine, in one run each, it sent 6,570 segments against 7,860. Its p50 was 12 ms against 9.2, and its p99 69 against 59.

**The price.** A commit passes four more queues, and waits at each for a thread's pass. That adds up to 1 ms here, and more on a starved machine.
On one with three runnable threads for each core, the last row's design made 530 writes a second and separate links 1,316, in one noisy run each. The fleet is starved in that way, so a saving of 3 to 6% of the processors was not enough to adopt it untried.
The first shard's thread also encrypts all of a busy node's records, and a large message delays the other volumes' records for the same peer.

What is left to gain is small. Without it, sockets, TLS, encoding and all of replication were about a seventh of the daemon's profile.
