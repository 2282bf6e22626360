# Where the engine's time goes under Dovecot and under a burst

> - **Problem.** With shards, a node took 28,500 deliveries a second, and Dovecot ran at half of ext4's rate.
> - **Options.** Change how callers wait, how often credentials are read, what the engine caches, how the
>   code is compiled, or which threads come first.
> - **Decision.** One polling budget and one credential check for each process, a cache of file contents,
>   link-time optimization, and a higher priority for the threads that join under a burst.
>   [performance-figures.md](performance-figures.md) has the result.

The figures on this page are from single runs of 4 to 8 s, because some seventy variants were tried. They
chose the direction, and runs of one variant differed by up to a fifth. *Idle* means an idle virtual machine with 32
AMD processors. The profiles are from 16 processors of a busy Intel machine. The variants were
switched by temporary patches, which were not kept.

## Callers were using up the machine

We had blamed the cost of waking threads, which was 21% of the engine threads' profile. A profile of the whole
machine showed that **57% of all its time went to callers that polled for answers**. A process may busy-poll for
a tenth of its time, but the budget was kept for each connection, and a process now has one connection for each
shard. There is now one budget.

The same mistake was in the credential check. A reading of `/proc` is good for 10 ms, but each shard made its own,
so a process that used eight shards met a stale reading at most of its opens. A process's channels now share one
reading, which records the exec cookies that it saw.

Together these two took 64 callers over 32 volumes from 28,500 deliveries a second to between 38,000 and 52,000.

## How callers should wait

| idle; 64 callers, 32 volumes, journals on tmpfs | deliveries a second | p99, ms |
| --- | --- | --- |
| callers poll for 300 µs, then sleep (as before) | 51,900; 47,200; 38,100; 43,500 | 8.7; 9.5; 11.2; 11.7 |
| callers never poll | 58,100 | 3.9 |
| the same, without completion threads | 45,200; 49,600 | 5.9; 4.7 |
| callers poll for 5 ms, without completion threads | 37,900 | 11.3 |
| a caller stops polling once a yield has taken over 5 µs | 52,600 | 5.9 |
| **engine threads at nice -10** | 49,400; 55,200 | 5.7; 5.3 |
| engine threads at nice -5; -15; -19 | 48,500; 69,800; 48,800 | 10.0; 3.8; 5.5 |
| nice -10, and the completion threads too | 46,800; 51,800 | 7.0; 7.7 |
| nice -10, and a caller stops after a slow yield | 45,000; 49,400 | 9.7; 6.8 |
| nice -10, and six completion threads | 52,300 | 5.7 |

Callers that never poll do well here, but they about halved the rate of Dovecot's IMAP mix and of its deliveries with 8 clients
on the Intel machine. The higher priority costs nothing there. It helps because Linux often puts a woken caller on the
processor of the thread that woke it, even while others are idle. In these runs every engine thread had it. We give it only to
those that join under a burst, because the first thread polls all day, and should not outrank the mail processes.

## What limits a burst now

With callers asleep, the machine was 56% idle at 43,000 deliveries a second. So the limit is not the machine. We
infer that it is the busiest shard: mailboxes are skewed, callers wait for their answers, and so they queue at that one
shard. One shard takes 23,000 to 30,000 a second. Its profile is flat:

| one shard, 40 callers: open, append, fsync, close | share |
| --- | --- |
| planning the write, and appending its record | 20% |
| walking paths, and the opens and closes | about 30% |
| credentials: the pidfd at every open, and `/proc` every 10 ms | 11% |
| taking requests from shared memory, and writing answers there | about 10% |
| encoding, TLS and TCP | 9% |

An append that returned without waiting would save one of a delivery's three round trips. We did not build it. The library
would no longer know the offset after the write, so `lseek`, `read` and every upgrade would have to ask the node, and a restarted
daemon could not answer. And Dovecot would gain little, since it calls `fstat` after most writes.

## Dovecot

We logged every call that Dovecot's workers sent to the node. A Maildir delivery sends 27. With 8 clients in one volume, its three
fsyncs took 1.7 ms and the other 24 calls took 2.3 ms. **We had expected the fsyncs to dominate.** But even an unlock took 60 µs,
because the one engine thread was nearly always busy, and every call queued for it. The same load over 32 volumes uses several threads, and
ran at 1,854 and 1,907 a second, where one volume gave 1,100 and ext4 1,860.

The only peak in that thread's profile was RocksDB, at about 17%. Dovecot rereads a mailbox's index files at every delivery, and
they consist of many small appends, each of which is a row. So the engine's cache now also holds the range of each file that was last
read, and applies later writes to it as they leave the tail. We chose ranges over fixed pages, because reading a whole page could meet
damage that the caller's range does not have. The first version replaced the range at every read, and hardly helped: Dovecot
reads a log in steps of 8 KB. A read that continues the range now extends it.

| idle, one volume, a second | without the range cache | with it | and with thin LTO |
| --- | --- | --- | --- |
| Dovecot LMTP, journals on tmpfs | 1,006 | 1,248 | 1,350 |
| Dovecot LMTP, journals on disk | 872 | 985 | 1,100 |
| Maildir mix | | 6,394 | 9,265 |
| open, append, fsync, close | | 13,863 | 14,806 |

The range cache takes a quarter of the memory that inodes and names had. Link-time optimization costs build time: linking all the
tests takes 36 minutes of one core.

## At normal load nothing helped

At 1,667 deliveries a second over 32 volumes, on disk, the p99 was 1.7 to 2.1 ms, which is 1.6 times the floor's. Of a median
of 0.84 ms, the open took 0.12, the write 0.05 and the fsync 0.56.

| idle | p99, ms |
| --- | --- |
| as it is | 2.0; 2.1; 1.8; 1.7 |
| the engine thread yields whenever it is idle | 2.0; 2.0; 1.8; 2.5 |
| callers busy-poll for 1 ms, not 0.1 | 2.6; 2.5 |
| callers never poll | 2.4; 2.5 |

The known gain is still the one in [shards.md](shards.md#which-ways-of-waiting-earn-their-place): a flusher that polls, for 0.9 of a core.
Submitting the journal's write from the engine thread through io_uring can block on a hung disk ([waking-the-flusher.md](waking-the-flusher.md)).

## An idle node

Each shard sent its heartbeats at a phase of its own, so they never shared a packet. On 120 machines, an idle node with eleven peers sent
6,900 TCP segments a second and used 7% of a core. All shards now beat at the same instants. With six nodes and 96 volumes on one machine,
an idle node fell from 2 or 3% of a core to 1%. The larger case has not been measured again.
