# Shards: one node on many cores

> - **Problem.** One thread served every volume. A burst in one volume delayed all the others, and a node
>   stopped far short of the 87,000 deliveries a second that 400 MB/s of mail is.
> - **Options.** Shards by volume, or a pipeline around one engine. One journal, or one for each shard.
>   As many shards as threads, or a fixed number.
> - **Decision.** Nine fixed shards that share one journal, run by as many threads as the load needs.
>   With three nodes and 64 clients on one machine, a node takes 23,000 to 33,000 deliveries a second. That is
>   1.3 times what one shard takes, and **a third of the target**. [Later work](engine-time.md) about doubled it.

All figures are from an idle virtual machine with 32 AMD processors, which ran three nodes and the clients on
one disk. Variants ran alternately, for 3 or 4 s each, three times. Those runs are short, and only differences
that showed in all three are used. Times are in microseconds.

## A fixed number of shards

The plan was one shard for each thread, with the number as a setting. Then a node must learn each peer's number
and split its heartbeats to match. A process must learn it too, and a restart must deal out the recovery table
and the process logs anew. We did not build that. With a fixed number, every party works out a volume's shard
from its id, and only the threads vary. It also lets one polling thread run every shard at normal load,
where eight threads would either all poll or all sleep.

The root volume has a shard to itself, because every path starts there. The other volumes are hashed over eight.

The price is paid in batching. A shard sends its own messages, and checks a process's credentials by itself. One thread
that ran 32 volumes in eight shards took 5,700 deliveries a second, in one run without completion threads. One
volume in one shard took 20,000 with them.

## Shards, or a pipeline

The pipeline keeps one engine. It gives all encoding, TLS and socket writes to the send workers, and all wake-ups to
the completion threads. We did not move the reading of credentials to another thread. We skipped it, which gives an
upper bound. Nor did we move the reading of sockets. Both losers are in `4b6f22f`, chosen by letters in `EMBERFS_VARIANT`.

| open, append, fsync, close; 64 processes; journals on tmpfs | a second | the primary's cores |
| --- | --- | --- |
| one volume, one engine | 20,900; 19,800; 21,800 | 4.5 |
| one volume, the pipeline | 25,700; 23,000; 26,300 | 4.9 |
| **32 volumes, shards** | 33,300; 22,800; 27,200 | 6.8 |
| the same, skipping credentials as the pipeline does (one run, beside the 33,300) | 38,800 | 6.8 |

We expected shards to win by several times. They won by little, and lost one run of the three. We kept them for
what the pipeline cannot do. Beside 300 processes that append to one file, mail in other volumes had a p99 of
1,493, against 1,435 alone. With one engine that ratio was 1.8 to 3.0. And through the mount, nine threads took
7,990 deliveries a second where one took 2,830 (one run each).

## One journal, or one for each shard

| 32 volumes, journals on disk | flat out, a second | its p99 | p99 at 1,667/s (one run) |
| --- | --- | --- | --- |
| **one journal, shared flushes** | 23,300; 23,000; 23,900 | 9,000; 9,800; 10,100 | 1,016 |
| one for each shard | 19,100; 17,300; 19,600 | 23,300; 19,300; 18,800 | 1,232 |
| one journal, mapped and flushed with `msync` (one run) | 11,900 | 14,700 | |

The disk limits flushes and not bytes, so sharing them wins. The journal's lock, which we feared, was not among the
22 largest items of the profile.

## What limited it then

In a run of 60 s a node took 28,500 deliveries a second. The primary's eight busy threads each used 56 to 85% of a
core, and the machine had 73 runnable threads and was 15% idle. The three nodes used 10 of its 32 processors. We
take the rest to be clients that poll for answers, but did not measure them. The engine threads' profile:

| | share |
| --- | --- |
| waking threads and switching to them (`_raw_spin_unlock_irqrestore`, `finish_task_switch`, `_raw_spin_unlock_irq`) | 21% |
| `memmove` | 6% |
| polling the process logs | 3% |
| AES-GCM | 2% |
| any other function | under 1.5% |

One thread digests for all shards. It used a quarter of a core at that rate, so we left it alone.

Clients poll five times as long while at most four calls wait. Each shard counted its own calls, so most clients
polled for 1.5 ms at a time. The count is now over the node. **That change has not been measured.**

## What we got wrong

**The threshold for a second thread.** A thread first shed shards above 50% busy, and took them back below 30%. We
had guessed that 1,667 deliveries a second would be 15%. It is about 50%, so the primary spread over four threads and
stayed there. It used 2.1 to 3.2 cores. The limits are now 85% and 70%. On a busy machine the same load then stayed on one
thread, which was 54% busy. **That has not been measured on an idle machine.**

**Heartbeats on each shard's own connection.** An idle node with 32 volumes went from 0.5% of a core to 2.3%. Now all
shards' heartbeats travel on the first shard's connection, and it is about 1%.

## Which ways of waiting earn their place

Each was switched off in turn, before the shards unless it says otherwise.

| mechanism | measure | with it | without it | |
| --- | --- | --- | --- | --- |
| completion threads | deliveries a second, library | 8,460; 9,180; 9,050 | 5,040; 6,160; 6,170 | kept |
| | the same, mount | 5,270; 6,800; 6,730 | 2,560; 3,380; 3,110 | |
| | library, with shards | 33,300; 22,800; 27,200 | 30,900; 22,100; 25,000 | |
| send workers | MB/s of a burst of 400 | 398; 397; 395 | 232; 205; 259 | kept |
| callers poll without yielding | p99 at 1,667/s, tmpfs | 381; 378; 434 | 489; 472; 559 | kept |
| yielding during a convoy | lock cycles a second, library | 1,860; 2,030; 1,770 | 1,870; 2,020; 1,880 | kept, for the mount |
| | mount, with shards | 1,160; 1,110 | 1,110; 960 | |
| moving a preempted poller to another processor | p99 at 1,667/s, tmpfs | 381; 378; 434 | 371; 317; 614 | deleted |
| | p99 beside a burst | 834; 690; 760 | 820; 784; 834 | |
| | deliveries a second, with shards | 33,300; 22,800; 27,200 | 32,100; 28,200; 31,000 | |
| freeing memory in idle moments | p99 at 1,667/s, tmpfs | 381; 378; 434 | 417; 314; 474 | deleted |

With shards we also tried yielding in every idle pass, and having the extra threads poll for only 100 µs. Neither gained.

The flusher's polling was the second core that each node spent. Write and fsync at 1,667/s, on disk, in one volume:

| | p99 | a replica's cores |
| --- | --- | --- |
| the floor | 1,105; 902; 809 | |
| the flusher polls for batches and for the disk | 945; 885; 793 | 2.0 |
| it polls only for the disk | 921; 1,525; 936 | 1.3 |
| **it sleeps** | 1,150; 1,044; 1,068 | 1.1 |
| no flusher: the engine thread submits the write, and polls for it | 960; 888; 914 | 1.0 |

The last is the best of both, and we rejected it. `io_submit` can block on a sick disk, and the engine thread must go on
serving the volumes that other nodes lead (R19). So the flusher sleeps, which makes the p99 about a quarter longer and
saves 0.9 of a core. `polling = "always"` brings its polling back.
