# Fewer messages for each commit

> - **Problem.** With every node loaded, sending, receiving and the replicas' turns are about two fifths of the engine's time. [A fleet of small machines](where-the-time-goes.md#249-servers-with-the-mirror-and-the-commit-lane) fell behind, and sent 88,000 TCP segments a second from each.
> - **Options.** One connection for each peer. Merged heartbeats. Notices that ride on records. One replica that gets its records in batches.
> - **Decision.** None. The first three have nothing to gain. [The fourth is written](trailing-replicas.patch), but it gained no throughput where it would be switched on.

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

In the patch, once an engine thread averages over 85%, one replica gets a volume's records when they weigh 22 KB, or after 20 ms. A record that is still uncommitted after twice the usual time goes to both, and they change places.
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

What is left: try it on real machines, where a packet costs more than on loopback.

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
