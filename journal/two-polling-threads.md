# Two polling threads, and more only in a burst

> - **Problem.** Under a server's load a node used 4.2 cores, and three of them only polled. Each thread [kept below 40%](spreading-early.md), because commits queued behind every other call.
> - **Decision.** Now that [commits go first](commits-go-first.md), two threads share the load evenly. Another joins when they would average over 78%, or when one has been over 85% for 30 ms.
> - **Result.** 2.25 cores, from 4.3, at the same median and a p99 that is a quarter higher.

The method is that of [commits-go-first.md](commits-go-first.md). The two variants alternated every second, on a quiet host.

| tmpfs, µs | p50 / p90 / p99 | the node's cores | time in turns, in cores |
| --- | --- | --- | --- |
| four threads | 245 / 374 / 674 | 4.30 | 1.42 |
| two | 243 / 386 / 837 | 2.25 | 1.14 |

Two threads do a fifth less work for the same calls, since they batch more and share fewer cache lines. On a slower host the same load took 1.5 cores of turns, and a third thread stayed.

**Only lowering the old limit from four threads to two was wrong.** Four threads still polled. Our reading: the second thread took shards up to 40%, and the first kept all the rest, so it soon counted as busy and started a third.
That one then never left, because it merged only into a thread that had room for all its shards at once. The count of threads now follows from the node's whole load, and the shards are spread evenly over that many.

**Counting only the time on a processor was wrong too.** That was harmless while four threads joined at 40%. But a thread that loses two fifths of its time to a hypervisor is full at 60%, so no third would ever have joined.
We suspected it when a run at 150% of the load on an overbooked host fell behind, and the old build's did not. The balancer's own test then showed it. The averages now count how long the turns last, and bring in at most four threads.

With every node loaded, these builds' turns took 1.9 cores, and three threads polled. A build with debug assertions and no inlining across crates keeps four at the normal load.

**One thread cannot carry the load.** It falls behind in bursts, callers then sleep, and waking them takes another eighth of it. Its p99 was 0.1 to 0.4 s.

## All three changes together

The finished build alternated every 1.5 s with a switch that stood for the old behaviour: four threads, no deferred calls, and callers that [poll throughout](polling-near-the-end.md). **The host was overbooked in all three runs**, so these show only that nothing got much worse there.

| | old | new |
| --- | --- | --- |
| tmpfs: p50 / p99 | 258 / 1,799; 255 / 1,069; 314 / 4,352 | 242 / 970; 267 / 1,176; 278 / 3,038 |
| tmpfs: the node's cores | 4.4; 4.2; 4.2 | 2.5; 2.5; 3.0 |
| disk: p50 / p99, in ms | 1.8 / 41; 4.8 / 62; 0.9 / 8.2 | 1.0 / 18; 3.3 / 44; 0.8 / 4.8 |
| disk: the node's cores | 4.0; 3.9; 4.2 | 3.6; 4.4; 3.4 |

In builds with debug assertions, on a quiet host, the old code and the new had p99s of 760 and 742 at the normal load, and of 1,194 and 1,253 at 150% of it. So a node carries no more under 1 ms than before.
