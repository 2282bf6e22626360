# A call that waits behind others does not fail

> - **Problem.** With no fault, six of 24 overloaded servers gave `EIO` ([FL1](checks/24-machines.md#what-is-wrong)). One deadline covered both unreachable nodes and queues.
> - **Options.** No deadline while the primary answers, one flag for a busy volume, or an excuse for each call whose queue has moved.
> - **Decision** (R11). The primary names the calls in each queue that has moved. Their clocks stand still meanwhile.

## Options

| option | why not |
| --- | --- |
| No deadline while the primary renews the session | A primary whose journal hangs renews sessions too, and a lost request would wait for ever. |
| One flag in each renewal, for all the volume's calls | It would also excuse waits for unreachable lease holders and for other volumes. It needs a new message. |
| Start the call's time afresh at each move | Two faults with a queue between them would get 5 s each. Only reads do this, as they did at slow disks. |
| **Stop the clock of each named call** | Chosen. The message exists since version 3, so release 0.6 obeys it too. |

A call that has queued for 20 s therefore still has its time for a takeover. A named request is also not sent again for half a second. Before, each was repeated with its data eight times a second.

## What went wrong

- **Digestion is not always progress.** A node whose journal hangs still digests what the other two copies commit. The simulator found calls that took 5.4 s that way. The journal must now be flushing too.
- **The primary never sees the queue of logged writes**, since a process's go one at a time. An fsync behind a hundred of them timed out, although each was quick. The route now excuses the calls behind one that has been made.
- **`arrived` also orders calls**: an unlock waits for the logged writes that arrived before it. So an excuse is kept beside that time, and does not move it.
- **U9 stays.** Large writes no longer fail, so we spaced them out further. Mail still fell behind, because disks that count as slow put a pressure of 0.85 on every writer.

## The checks

The history's checker and the simulator failed any call over 5 s. They now leave out the time in which a disk crawls while another node has a fault too. If that node is stopped or cut off, other changes of the volume must also be succeeding. All other time counts as before.

## Figures

These are single runs of a quick build, on six busy cores.

| case | before | after |
| --- | --- | --- |
| LM4: 96 volumes whose disks digest 8 MiB/s | 600 to 860 calls failed | none of 53,120 deliveries failed, and the longest call took 20.8 s |

## Not covered

Reads that queue for the node's own disk keep their deadline. So do the library's upgrade of a descriptor, and a volume that commits nothing for 4 s while its replicas work for others.

## An independent check

Forty large writers on a fourth node queued for 10 s at disks that digest 4 MiB/s. Then both replicas were frozen, all journals hung, digestion stopped, or the writers' node was cut off. Each time every call had ended within 4.4 s.
It found [QS3](bugs/qs3-a-long-wait-is-taken-for-a-pause.md), and two ways to a needless `EIO`, which are QS2. A queue for room moves once for each digest, and the time since the last one counts:

- When the primary was frozen under that load, 31 and 40 of the large writers failed, in two runs. Those of the second were threads of one process, which was fenced.
- At 1 MiB/s a digest of 4 MiB outlasts a call. With no other fault, 9 to 150 of 156 writers failed, in three runs. Before the change all did.

The checks had excused any wait beside a crawling disk and a dead node, even one for the dead node. We first demanded that the volume serve others in every case. But where all nodes can be reached,
a call rightly waits while its node digests, which no history shows. Seven seeds of two sweeps failed that way, so only a wait beside an unreachable node needs that evidence.
