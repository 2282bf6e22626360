# The pace: when to poll, and when to work to a beat

> - **Problem.** Each thread decided for itself whether to poll, by how long it had waited for its core. It polled on a [busy machine](bugs/polling-on-a-busy-machine.md), and beside commits of 10 ms, where a node with a twentieth of its load used 1.8 cores.
> - **Decision.** One rule sets the whole node's *pace* five times a second: poll, sleep, or work to a beat. Threads that do not poll cost little, so there may be more of them, and they join sooner.
> - **Result.** At a twentieth of the load the engine threads use 0.3 to 0.6 cores. At the whole load the p99 falls by more than half, but **processor time does not fall**: it is in the calls, and not around them.

Figures are of `scripts/crowded`, in builds without link-time optimization. Its server has six cores. *Idle* is a machine that ran nothing else, but whose host stole up to four of its 32 cores, which decided most runs.
*Busy* is one that also ran builds and tests. The switches are in [a patch](pace-switches.patch).

## The rule

| | when | who waits how |
| --- | --- | --- |
| poll | Some processors are idle, or have only work of a low priority. Unless eight are idle, the quicker commits must also take under 2 ms. | As before |
| a beat | Otherwise, if several commits are under way, and the quicker ones take 1.8 ms or more | Callers sleep. An engine thread begins a pass every 150 to 500 µs, and nothing wakes it. Deferred calls begin at once. The flusher takes every second beat. |
| sleep | Otherwise | Everybody sleeps until woken. |

It replaces each thread's reading of its time on the run queue, the correction of that for the flusher, and the balancer's mode for a starved thread.

## What the fixed costs are

The roofline for this part is no cost but the calls' own. These are shares of a profile on the busy machine, at 70% of the load, under a beat.

| | cores | of which |
| --- | --- | --- |
| engine threads | 1.5 | scans of logs, permits and timers: about a tenth; waiting and being preempted: 7%. The rest is walks, plans, TLS and TCP. |
| callers | 0.9 | going to sleep and waking: a fifth |
| the completion thread | 0.12 | four fifths in `futex_wake`, mostly the interrupt that it sends |
| the flusher | 0.15 | a quarter in notifying the disk, a sixth in copying the mirror |

**We expected a beat to halve the engine's time. But a saturated thread has already batched by itself,** with passes of a millisecond or more. So the beat saves time only below saturation, and what it can save at the whole load is about 0.3 cores of 4.6.

## Each change

These are the one round on the idle machine from which nothing was stolen, with three engine threads. In two more rounds, with over two cores stolen, every variant had a p99 of 0.3 to 5 s.

| | p50 / p99, ms | cores in all | engine: running; queued | flusher | MB/s |
| --- | --- | --- | --- | --- | --- |
| threads sleep until woken | 13 / 161 | 4.71 | 2.06; 0.68 | 0.28 | 269 |
| a beat | 9.3 / 59 | 4.55 | 1.97; 0.48 | 0.24 | 251 |
| **and a flush at every second beat** (this run also covered after one missed beat, and we kept three) | 9.0 / 83 | 4.61 | 2.06; 0.47 | 0.15 | 237 |
| a beat, and no mirrors | 10 / 98 | 4.62 | 1.99; 0.54 | 0.22 | 190 |
| a beat, at a real-time priority | 17 / 206 | 4.69 | 2.11; 0.01 | 0.25 | 242 |

The old build's best p99s, in other rounds, were 138 and 151, with two saturated threads. We then had threads keep the beat through short gaps, and take replies back from a completion thread that is held up.
Three runs on a quiet host gave medians of 8.2 to 8.9 and **p99s of 42, 26 and 40**, at 4.6 cores. A real-time priority gave 778, 105 and 140 there.
We have not measured those two changes by themselves, nor the third thread, nor covering under a beat.

An idle node's first thread went from 0.16 cores to 0.05, on the busy machine, once only calls and appended records counted as traffic.

## What lost, and what we got wrong

- **Engine threads that wake callers themselves under a beat.** That saves 0.15 cores, but two threads then carried 2,800 writes a second in place of 3,050. With three it made no difference.
- **A real-time priority.** The engine's wait for a core vanished, and the p99 got worse in all six runs. So that wait is not what limits a node.
- **A fourth thread on six cores** only waited longer for a core.
- **No mirrors.** The next batch vouches for each, which saves a quarter of the bytes and costs a flush. We kept them, since the disk was under half busy on the fleet and its flush took 1.5 ms.
- **Counting work of a low priority as work.** Beside eight loops at nice 19, nobody polled, and half a server's load had a p99 of 288 ms in place of 8. Our reading is that a caller which sleeps waits out the loop's time slice.
- **Polling for far commits while there are too few for a beat.** That was the 1.8 cores above.
- **Covering for any thread whose pass was long.** Two fifths of all turns' time then ran away from home. A thread now covers only until its own next beat.
- **Looking for appended records right after the messages.** A replica writes them later in its turn, so it never polled, and a lone caller's median rose from 0.5 ms to 0.8.

## What it costs

Under a beat every call waits up to 0.5 ms more, also one that needs no commit and one on the bare mount. Only fsyncs through the library count towards a beat, so a node that is only a replica never has one.
On eight busy cores with nodes 3 ms apart, 1, 8 and 64 appenders made 231, 1,427 and 6,150 appends a second, against 174, 922 and 6,434 before.

## An independent check

It found no hang, stale read or lost write under a beat, through pauses, kills, cuts, moves and reloads, nor with three nodes on one core.
`emberfs check` commits too seldom to start a beat. So it was run on a build that took a pace at random at each tick, with power losses too, and every promise held.
