# Polling on a machine whose cores are all busy

The limit on this page has given way to [the pace](pace.md).

## The problem

After [callers stopped yielding](never-yielding.md), an otherwise idle machine showed a regression that no shared one had. With a loop at nice 19 on each of
32 cores, `scripts/scorecard --only tmpfs,server` gave a p99 of 131 ms, 2.3 s and 5.2 s, and fell behind in the last. Release 0.3 gave 29, 37 and 235 ms.
The local disk gives 9 to 16 ms there, since the load's own processes must be woken.

## First trial: which change is to blame

One build had a switch for each suspect ("Try ways of waiting on a machine whose cores are all busy"). Each row is the p99 of write + fsync in ms, in three
runs of 4 s, without link-time optimization. The host was busy in the first run of each row, and in the second of the first four rows.

| variant | p99 |
| --- | --- |
| as it was | 502; 2,940; 19 |
| a crowd of callers polls | 525; 1,128; 83 |
| that, and callers yield as in 0.3 | 299; 242; 13 |
| that, with no early spreading and no short slices | 145; 26; 230 |
| no early spreading | 890; 12; 313 |
| a crowd polls, also after a slow call | 737; 38; 27 |
| callers and completion threads take short time slices | 527; 113; 25 |
| that, and a crowd polls | 2,026; 122; 55 |
| **engine threads never back off** | **67; 3.2; 5.8** |
| that, with short slices for callers | 38; 3.6; 10 |

My guess was that a woken caller waits out the loop's time slice, and that a short slice for callers would cure it. It gained nothing, and neither did going
back to yielding. Only the engine's backoff mattered.

An engine thread stopped polling for 2 s once it had waited for its core during a tenth of two periods. My reading, which I did not trace: with no core
idle, woken callers land on the engine's core, and that is enough to pass the limit. A sleeping engine then makes its callers sleep too, so every call
has two wake-ups on busy cores.

## Second trial: the limit

"Try other limits on how long a polling thread may wait for its core" varied that share. I expected a high limit to lose beside loops of normal priority,
where a polling thread gets half of its core. It won there too.

| may wait for | loops at nice 19: p50; p99 | loops at nice 0: p50; p99 |
| --- | --- | --- |
| 10% | 0.6, 1.6, 0.7; 30, 106, 55 | 933, 81, 97; 2,496, 1,265, 1,862 |
| 40% | 0.32, 0.69, 0.35; 8.5, 33, 10 | 4.9, 2.1, 11; 272, 84, 400 |
| **75%** | **0.26, 0.28, 0.26; 3.9, 5.8, 5.2** | **0.8, 0.7, 1.7; 40, 143, 306** |

The limit is now 75%, which convoys already had, so one rule serves both. It costs the polling cores on a busy machine: 3.4 to 4.2 under this load, where a node that
backed off used 1.3 to 4.0. `polling = "never"` gives them back. The target of 1 ms with every core busy is still missed.
