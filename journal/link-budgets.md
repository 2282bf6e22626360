# One budget for each link

> - **Problem.** Each volume had its own windows, but all share a link. 32 volumes queued 128 MiB for a replica, ahead of small mail and renewals (LM6). Rebuilds (OT6) and large reads (NC7) did likewise.
> - **Options.** Smaller windows, priorities in the connection's queue, or a budget that the node's shards share.
> - **Decision.** Records, repairs and large calls each have a budget for each peer. Senders take turns in it, and small ones never ask.

## Options

| option | why not |
| --- | --- |
| A window divided by the number of volumes | One write is 1 MiB, so 32 volumes would still queue 32 MiB. A lone writer would be slow. |
| Priorities in the connection's queue | A volume's records must arrive in order, and the bytes would still fill the kernel's and the switch's queues. |
| One fixed budget | 4 MiB is 80 ms of a link of 400 Mbit/s, but caps a fast link with a round trip of 20 ms at 200 MB/s. |
| **What the link has delivered in 100 ms, from 4 to 16 MiB** | Chosen. The least is one volume's window, so a lone volume is as fast as before. |

A large write waits for the budget before it enters the stream, since its own volume's mail would queue behind it there. One replica with room is enough.

[An earlier limit on reads](bugs/nc7-reads-overflow-the-link.md) counted the buffer's size, and slowed reads of small files. A route now remembers the sizes of the large files that replies have shown it.

Shards do not wake each other. A waiter asks again after 3 ms for each budget that is ahead of it. Bytes that nobody confirms for 2 s stop counting, so one stuck copy cannot hold up the others.

## Figures

These are single runs of a quick build, on six busy cores. The figures before are those of the checks that found the bugs.

| case | before | after |
| --- | --- | --- |
| LM6: 128 writers of 1 MB in 32 volumes, at 400 Mbit/s | 70% of small deliveries failed, after up to 9 s | no call failed, and the longest small delivery took 1.3 and 1.7 s |
| OT6: 120 MB in 24 volumes, at 100 Mbit/s | unfinished after 45 s and 520 MB | 11 s and 122 MB |
| NC7: 200 readers of 1 MiB, at 500 Mbit/s | 281 of 1,162 reads failed | none of 1,043 |

## The price

Beyond a round trip of 100 ms, all of a node's bulk to one peer gets 4 MiB for each round trip, where each volume got that much. The budget is for each peer, so many peers can still fill one narrow interface.
