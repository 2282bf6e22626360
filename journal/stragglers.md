# Stragglers: a slow primary hands over

> - **Problem.** A primary that ran for 10 ms in each 100, or was 100 ms away, kept its volumes. Deliveries had a p99 of 1.2 and 7.5 s, and `status` said "healthy".
> - **Options.** Let the node judge itself, compare it with all of a peer's links, or compare the three copies of each volume.
> - **Decision** (R19). Each node times the answers to its heartbeats. A copy hands over if both others have found it late in four seconds of five, and each other prompt.
>   On real nodes the volumes had left after 5.6 to 5.8 s, and no call failed.

## Who judges

| option | why not |
| --- | --- |
| The primary times its commits or its heartbeats | While a starved node runs, its peers answer at once. A far node cannot tell itself from two far replicas. |
| It reads its processor's pressure from the kernel | That misses distance, is outside the core, and fires on every node of a busy cluster. |
| A replica compares the primary with all its other peers | Among sites, a neighbour in the same building would make every other site look slow. |
| Replicas let the lease of a slow primary expire | That costs a takeover of 3 s, and fences writers. |
| **Both replicas complain, and name each other as prompt** | Chosen. It asks just what matters: would these two commit sooner without the primary? |

The limits are fixed, as for [disks](sick-disks.md): an answer is late from 40 ms, and prompt under 20. A second is as bad as its worst quarter of answers.
With ratios, 0.1 ms against 1 ms would count. With fixed limits a cluster that is overloaded as a whole has no prompt pair, so nothing moves.
The price is a setting, `straggler_ms`, for a cluster that has one far site on purpose. Sites that are all over 20 ms apart get no protection until it is raised.

Answers are grouped by when they arrive. By when they were asked for, one pause of 2.6 s would spoil four seconds.

## Not flapping

The load that slowed a node may follow its volume. So a node that has led as a straggler is on probation with its peers, for a minute at first, and for up to 16 after relapses.
Neither a straggler nor the leveler hands it a volume. In a test in which every primary is slow, the volume moves twice in the first minute, and at most three times in the second quarter of an hour.

The price: if all three copies straggle in turn within a minute, the third keeps the volume until the first one's probation ends. We could not tell that history from the load's, and it is the rarer one.

A straggler keeps its copies. As one of two replicas it slows nothing, and a rebuild takes hours.

## What went wrong

- **Heartbeats can miss the starvation.** They are 100 ms apart, and so are the periods of a processor quota, so a peer may always ask while the node runs.
  We first changed the interval to 90 ms. That costs 11% more heartbeats for ever, and four tests depend on the present phase. Now a node that oversleeps twice in a second says so, and only then do its peers beat every 90 ms.
- **The handover itself assumed a quick primary.** It stopped writers for at most 70 ms, less than the straggler's round trip, and wanted an answer from the last 100 ms. A straggler now drains for up to a second, and needs no fresh answer to begin.
- **One noisy second started the count again.** We first asked for four seconds in a row. In one of 1,400 simulated runs, with a round trip of 8 ms, that put the handover off beyond 10 s.
- **A burst of answers may be reordered.** Our filter for extra heartbeats then dropped most of it, and a node that ran a tenth of each second was never found. We first blamed the length of the period.

## Figures

Four nodes and their load shared three cores of a busy machine, in a build without LTO. One node made 800 deliveries a second for 20 s, in eight volumes. These are single runs, and the fault lasted throughout.
The last column is from an earlier run of 8 s on quieter cores.

| fault | p99 of the median second, in ms | the longest delivery, with its queueing | volumes moved | p99 before this change |
| --- | --- | --- | --- | --- |
| none | 15 | 0.05 s | none | 1.8 |
| the primary runs 10 ms in each 100 | 28 | 4.0 s | all, and it is reported | 1,169 |
| it runs 100 ms in each 1,000 | 15 | 3.5 s | all, and it is reported | |
| none, through a proxy in Python | 43 | 0.11 s | none | 3.0 |
| a replica is 100 ms away | 32 | 0.09 s | none, but it is reported | 4.6 |
| the primary is 100 ms away | 159 | 3.9 s | all, and it is reported | 7,528 |

The machine's load average was 73 to 87 on 32 cores, and nothing moved without a fault. The four seconds of evidence are now most of the time. A sound cluster sends no extra message.

We also overloaded a whole cluster on three cores for 40 s: with 5,000 deliveries a second offered, which queued for up to 15 s, and with 30 and 100 spinning processes beside a lighter load.
No volume moved, and `status` named no node.

## Tests, and an attack

`scenarios/stragglers.rs` has the rules, `emberfs-sim --straggling` the limit of 10 s with real calls and among other faults, and cases SL1a and SL1b real nodes.

An independent test counted under `flock` and appended under leases from four nodes, while each primary in turn was far, starved, or far and cut off from etcd. The count was exact, and no call failed.
It found the price of the probation above, and that a cordoned node handed volumes back to the straggler that had just given them to it. A planner now hands nothing to a straggler, and prefers a node that is not on probation.
It did not try guests, or a rebuild beside a straggler.
