# Cutting the engine's work for each call

> - **Problem.** On [servers with eight slow cores](where-the-time-goes.md), a server's load saturates both engine threads. On a large machine, the p99 of a write and fsync is twice the floor's.
> - **Decision.** A machine with 6 to 15 cores gets one completion thread, which never polls. Sessions' renewals no longer count as traffic. Every other cut that we tried gained too little to keep.
> - **Result.** Two saturated engine threads carry a fifth more. The targets, a p99 of 0.4 ms on tmpfs and twice the fsyncs under 1 ms, are missed.

The method is that of [commits-go-first.md](commits-go-first.md), with journals on tmpfs. We kept only the runs in which the host hardly made our processors wait, unless a row says otherwise.

## Where the time goes

A node's turns take 1.1 cores for 24,000 calls a second, in 29,000 turns. These shares are from a profile at half that load, and the last column from a node that had fallen behind. Both machines were busy. Polling is left out.

| | keeping up | saturated |
| --- | ---: | ---: |
| walks | 15% | 11% |
| entries for the processes' caches | 10% | 7% |
| writes, fsyncs, reads and closes | 14% | 15% |
| sending; receiving | 13%; 4% | 8%; 3% |
| credentials | 9% | 5% |
| the ends of turns: replication, timers and permits | 13% | 8% |
| waking callers | 3% | **21%** |

No function of ours has 2%. Stamps give the stages of a write and fsync in µs, near the median and near the p99:

| the caller starts late | the library | until its fsync is taken | until the answer | the caller runs again |
| --- | --- | --- | --- | --- |
| 48 / 115 | 20 / 68 | 42 / 163 | 101 / 360 | 4 / 292 |

Turns of over 120 µs fill 14% of a core, and a slow commit has usually met one. They are changes of names, large reads and writes, full readings of credentials, and sends, and a profile of only those turns is as flat.
In a third of the slowest writes the node was not the cause: the caller waited for a processor.

## Waking callers

Two engine threads were offered three times the load by 256 processes. The figures are thousands of actions a second, and the node's cores.

| | nodes 3 ms apart | no distance | 3 ms, all on 16 cores |
| --- | --- | --- | --- |
| the engine threads wake every caller, as before below 16 cores | 21.4; 2.7 | 20.6; 2.6 | 19.3; 2.5 |
| **one thread that never polls takes batches of two or more** | 25.0; 3.4 | 25.4; 3.2 | 22.8; 3.1 |
| of three or more | 24.7; 3.4 | 23.8; 3.2 | 23.7; 3.0 |

In another run, the three polling threads of a large machine gave 27.8 at 3.6 cores, one that never polls 27.1 at 3.3, and none 22.6. The gain needs half a core to spare, and we have not measured it on a real machine with eight.
Someone else attacked the change with reloads under load, and found no caller left asleep.

## What gained too little

| tried | gain | |
| --- | --- | --- |
| No cache entries for the directories high on a path, or around a file that is only appended to | 1% of the turns' time | Dropped |
| The library reads an unknown umask, so a create needs no full reading of `/proc` | 1 to 5% when saturated. It ends a quarter of the long turns, but p99s of 807 and 925 became 787 and 1,005. | Dropped, since Dovecot sets its umask anyway: it was [taken later](cheaper-calls.md) |
| No renewal of credentials, and no umask | 12% when saturated | Only a bound, since it breaks R16. A helper thread would cost a wake-up for each renewal, which is as much as the renewal. |
| Changes of names are deferred too | None | Once begun, such a turn is as long. |
| No deferred call begins for 60 µs after a flush | None beyond noise | |
| Callers do not yield for their first 200 µs | The p90 rose by a quarter | Those that wake behind them start late: 390 µs at p99, from 110. |
| Shares of 16 KB for a large message | The p99 rose, in two runs on a busy host | The delivery takes longer, and its process's next write is late. |

## What we did not build

**One send for all shards.** A link carries 400 commits a second, and one for the whole node would carry 3,100. They are 320 µs apart and a send takes 15, so at normal load none would be shared.
A saturated node could save at most the 11% above, for a new protocol and a lock on the one connection.

**A short path for an append and its fsync.** The write's own turn already overlaps the caller's way to its fsync. In a prototype, taking both in one turn moved 18 µs from the wait to the plan, and the median by 3.

**A cache of several paths for each process.** It would spare two of an open's five lookups in this load, and few of Dovecot's, whose calls stay in one mailbox.

## An idle node

A session is renewed four times a second, so thirty idle ones passed for traffic. A real server with eight peers polled for half of its time, and we suspect that cause.
With one peer and 64 idle sessions, a node went from 0.077 cores to 0.055, so that test did not show the whole effect.
