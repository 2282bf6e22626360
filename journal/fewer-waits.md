# Fewer waits for each action of a mail process

> - **Problem.** On [a fleet's servers](where-the-time-goes.md) a poll took 2 ms and a delivery 84. A mailbox process is serial, so each wait for its node makes its next write late.
> - **Decision.** A process answers its own polls even while it writes. A large message is staged three steps at a time, and enters in shares that grow with the time of a commit.
> - **Result.** A quarter fewer requests, and under half the p99 on `scripts/crowded`. The processor time did not fall there, since the engine threads were still full. The targets are missed.

## What the load does

We logged every request and reply of `bench server` with 256 processes, and of Dovecot. A *wait* is a request for which the caller sleeps.

| action | a second | waits before | now | at least | commits awaited |
| --- | ---: | --- | --- | --- | --- |
| open, append, fsync, close | 3,100 | 2 | 2 | 2 | 1 |
| a poll: three `stat`s | 2,600 | about 1 | 0.2 | 0 | |
| a read | 1,900 | 1, or 2 for a log's end | 1.2 | 1 | |
| two listings | 300 | 2 | 2 | 2 | |
| a flag; an expunge | 700 | 1 | 1 | 1 | 1; 0 |
| a delivery | 300 | 5 | 5 | 5 | 2 or 3 |
| and for 400 KB | 30 | 8 more, and 7 shares | 4 more, and 2 shares at a commit of 7 ms | | |

No action awaits a peer except for a commit, and none visits the root volume's primary. A process acts every 30 ms, so one that takes longer makes the next late. Deliveries are 3% of the actions, and so decide the p99.

**The commits are the roofline.** A delivery's `fsync` and its `rename` each wait for one, as promised. The directory's `fsync` must cover other files' returned changes, and at 120 of those a second
for each volume it often waits for part of a third. So a delivery takes about two and a half commits.

Dovecot's takes 24 waits and four commits, where ext4 makes three flushes. The fourth pays for the `close` of its unsynced log. So it cannot match ext4 without [`one-commit.conf`](one-commit.md).

## The changes

- **Polls.** A process in a crowd could [check its own surroundings](polls-without-the-node.md), but any call that was no poll made it forget them. They now last until its identity changes or the node asks for a probe,
  and a comparison holds for 10 ms, as the node's own does. The reply to a removal, a rename, an unlock after a write, or a polling process's append brings the attributes that it has changed.
- **A log's end** comes with the open, for 32 opens after the process has missed one.
- **Staging.** The ring holds three steps of 64 KB, so the process waits only for the third.
- **Shares.** [A share](large-messages-at-a-distance.md) of 64 KB took a turn and a flush. In the log, a write of 500 KB waited 22 ms for its shares, and one of 600 KB 164 ms while turns were 10 ms apart.
  A share now grows, to at most 512 KB, until four of them last the shard's quickest recent commit. Below 3.2 ms nothing changes, and a stream's shares never grow.
- An inner step of a call no longer puts back a mask of signals that it has not changed.

## What they gain

These are three alternating runs of `scripts/crowded` on an idle machine, in builds with debug assertions. Its host stole more time in the first round. Times are in ms.

| | writes a second | p50 | p99 | a poll; a read; a delivery | cores: callers; engine |
| --- | --- | --- | --- | --- | --- |
| before | 2,657, 3,073, 3,057 | 113, 12, 11 | 1,189, 193, 151 | 1.7; 3.3; 45 | 1.31; 1.73 |
| polls and logs' ends | 2,935, 3,061, 3,076 | 20, 10, 12 | 345, 120, 220 | 0.05; 2.5; 43 | 1.27; 1.74 |
| and all the rest | 3,041, 3,046, 3,121 | 15, 8.9, 8.6 | 184, 55, 78 | 0.05; 1.7; 34 | 1.25; 1.80 |

So the polls alone gain little at the p99, and the large messages most. We did not measure staging and shares apart, nor the cost of larger shares on a narrow link.
Counts for each write, from one run of each at 40% of the load on a very busy machine:

| | requests | the callers' system calls; their sleeps | the daemon's system calls |
| --- | --- | --- | --- |
| before | 6.8 | 106; 9.8 | 47 |
| after | 4.9 | 85; 7.4 | 38 |

## What is left

Before these changes a saturated engine spent 19% of its time on walks and their cache entries, 15% on other calls, 13% on waking callers and 7.5% on credentials. Most of that is misses of the processor's caches.
After them a caller spends 41% in the library's own code, 15% on sleeping for the node, and about 10% on the library's other system calls.

| not built | why |
| --- | --- |
| An open that returns before the node has seen it | A real program reads or writes at once, and that call then waits instead. Only the benchmark opens long before it writes. |
| Keeping a closed file open, to reuse it | The same, and removed files and fences would have to reach such a file. |
| The process vouches for its own root and mounts to the node | It would save 4.5% of the engine, and let a process that is taken over leave its `chroot`. |
| No look at the ids of a process that cannot change them | 2%, but its channel would go on working after a set-id `exec`. |
| A token for logged writes with an exclusive lock | It saves two of Dovecot's 24 waits. But a lock does not show that its descriptor is unfenced, as an open does. |
| Several steps of a long read at once | About 2% of the waits, for a new request. |

The last round's fixes do not show in the profile of either load. A new process costs the daemon ten more opens and eleven more `statx` than in 0.6, among about 1,000 system calls, and itself two more `statx`.

## An independent check

It found no stale answer, torn write or hang. Among 520 idle processes, 42 others appended up to 900 KB, renamed and polled on three nodes, through pauses, kills, cuts, moves and reloads. So did they with 0.6's library, and on 0.6's daemon.
A raw `chroot` or `mount`, or another node's `chmod`, counted within 10 ms. Staging now has the tests in `library/long_writes.rs`.
At 14 ms, with 200 Mbit/s for all links together, larger shares gained nothing for messages of 600 and 900 KB. Mail beside them had a p99 of 151 and 155 ms, against 142 and 132 at the start of the round.
