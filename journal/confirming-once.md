# A guest confirms once for each system call

> - **Problem.** A node that does not trust its clock confirmed every step of every path, and kept no directories. Dovecot ran at 0.13 of ext4.
> - **Options.** Confirm before a walk, or execute it at once and hold its reply. Let an open for writing return unconfirmed. Rely on a confirmation for a while.
> - **Decision.** A walk is confirmed at its first step. Writes and fsyncs are executed ahead of their confirmation, and an open for appending returns ahead of it. `confirm_within_ms` is off by default.

All timings are from a machine with a load average of 50 to 100, and from builds without link-time optimization. They show directions, and no more.

## The rule

A guest whose clock has stopped cannot tell, so each answer needs a heartbeat that was sent after its system call began. One is enough: if this node had no successor
at some moment since then, its state holds everything that had been committed before the call.

A walk notes the shard's next ticket when it starts, without asking anybody. A step needs no confirmation if its volume's primary has had that ticket confirmed.
So the primary keeps nothing for a walk, a second volume on the path gets its own confirmation, and a successor is never credited with its predecessor's.
Remembered directories are followed only once the walk is confirmed.

## The options

| question | option | outcome |
| --- | --- | --- |
| When is a walk confirmed? | After it has run, by holding its reply | Not built. The caller waits one round trip either way. But the last step could reach a successor with names that a deposed primary had looked up, so it would need an epoch, and a way to start again. |
| | **At its first step** | It needs no new state in the route. |
| A write or an fsync? | Before it is executed | The flush starts a round trip later. |
| | **At once, and its reply waits** | The record also holds the reply, as a stable change's does, so a resend after a handover is not applied twice. |
| An unlock? | Never | Its waiter would get the lock from a deposed primary. |
| | **Not if it is of the whole file, and nobody waits** | |
| An open for writing? | Provisionally, with a fence if the epoch ends first | [Built later](#three-further-changes). |
| Which connection? | The heartbeats', through the first shard | It takes two posts between shards on each node. It remains at version 2, and behind 64 KiB of uncommitted records. |
| | **The records'** | The confirmation shares their packet. |
| Which replicas are asked? | One, and the other after a timeout | We expected no gain, and [were wrong](#three-further-changes). |

## What each change gained

| medians, three alternating runs | before | once for each system call | and with the records | a trusted clock |
| --- | --- | --- | --- | --- |
| open, append and fsync, journals on disk, µs | 2,648, 2,284, 2,851 | 1,696, 1,783, 1,697 | 1,481, 1,446, 1,428 | 1,244, 1,093, 525 |
| a Dovecot delivery, one client, tmpfs, µs | | 11,379, 5,792, 5,980 | 5,100, 5,689, 5,075 | |

The next table is of a later build, which also has that day's changes to credentials and waiting. Its rows were run in turn.

| Dovecot, 8 clients, journals on tmpfs; three runs of 2 s | deliveries a second | |
| --- | --- | --- |
| ext4 without a journal | 1,956, 1,916, 1,753 | |
| a guest, before | 272, 304, 322 | 0.14, 0.16, 0.18 of ext4 |
| a guest | 455, 677, 521 | 0.23, 0.35, 0.30 of ext4 |
| with `confirm_within_ms = 10` | 986, 1,019, 1,404 | 0.73, 0.55, 0.86 of the next row |
| a trusted clock | 1,350, 1,838, 1,630 | |

The targets were 0.35 of ext4, 0.85 of a trusted clock, and 1.15 times its time for an append. These runs show none of them met: three later pairs gave an append 1.25, 1.72 and 1.38 times that time. The open's round trip is what an append has left, and we suspect the unlogged writes for `confirm_within_ms`.

## `confirm_within_ms`

The node then trusts its lease for that long after the last answered heartbeat was *sent*, and asks again when half of that has passed. Processes' cache entries end with that time.
Fsyncs, calls under a lock in another volume, other nodes' calls and renewals are still confirmed exactly.

Two things were left off at first, unlike on bare metal. **No write was logged**, because a logged write has no tag, and would be judged by the stopped clock until its lock's next renewal, which is
far beyond 10 ms. **No file lease is kept**, because sessions are renewed too rarely for one to be of use. We did not publish each volume's deadline to the processes, since cached names end after 10 ms anyway.

## Three further changes

**A provisional open.** The library's `open` with `O_WRONLY` and `O_APPEND` is first tried with a ticket that counts as confirmed. If every step is answered directly and the file opens, the primary appends
an empty record, and the call returns. That record shares the write's flush. If it is lost, the opener is fenced, and so is the handle, which a child may have inherited. After any other outcome the walk starts again in the usual way.
A path with a symbolic link or `..` is never provisional, since the record confirms only one volume. Nor is an open without `O_APPEND`, which may be meant as a test for the file.
The price is a fence if the primary dies within a flush of such an open, although nothing was written yet.

**Logged writes under `confirm_within_ms`.** A permit now ends with the last confirmation of its own volume, and of each other volume in which the node has a lock. That bounds the time without tags.
A lock in an idle volume, or in one that another node leads, therefore stops all logging on the node. We rejected stopping it when peers' clocks reveal a pause, since they may have stopped too.

**One replica is asked.** A question costs the engine thread a write and a read, and callers in different shards share none. The replica that last answered first is asked, and the other after 200 µs.

These runs had 32 volumes, journals on tmpfs and eight cores of a busy machine. They lasted 1 s each, and alternated. The counts are steady, but the times are not.

| three runs | Dovecot, 4 clients: deliveries a second | the daemon's writes for each | open, append and fsync: median µs | its writes |
| --- | --- | --- | --- | --- |
| a guest that asks both | 347, 272, 301 | 176, 177, 171 | 407, 288, 227 | 5.9, 5.5, 5.9 |
| a guest that asks one | 450, 285, 359 | 105, 120, 112 | 352, 286, 288 | 4.5, 4.3, 4.2 |
| `confirm_within_ms = 10`, asking both, with no logging | 779, 818, 871 | 23, 22, 21 | 238, 236, 156 | 4.6, 4.3, 4.6 |
| the same, asking one and logging | 794, 708, 875 | 18, 19, 18 | 258, 266, 166 | 3.6, 3.4, 3.7 |
| a trusted clock | 916, 879, 730 | 14, 15, 15 | 277, 223, 235 | 2.7, 2.5, 2.6 |

Every row has the provisional open. Before it, one run gave an append 1.82 times a trusting node's median. With it alone that was 1.62, 1.47, 1.29 and 0.97, and with one replica too, 1.27, 1.28 and 1.23.
These runs show no gain from logging. Journals on a disk were not measured.

## What is left, and an open without a record

These runs had eight cores of a busy machine, `opt-level = 2` and 32 volumes.

A Dovecot delivery makes about 64 confirmations in turn, one for each call that reveals anything. Only the kinds of reply that the rule exempts go without. A lone `fstat` takes 22 µs, of which the two writes to TCP sockets take about half.
So neither the count nor the round trip has much left to give. An acknowledgement cannot confirm an fsync, since its record left before the fsync began, and it may have lain in a socket throughout a pause.

**The provisional open's record was the waste.** It shared the write's flush only if the write came within 500 µs. Otherwise the program made two commits, and others queued behind the first.
The open now takes a ticket, which goes with the next question to a replica, or alone after 500 µs. The commit of any later record confirms it too. Only a handover still appends an empty one.

| two alternating runs, journals on disk, for each operation | the flusher's turns on a processor, before | after | the daemon's writes, before | after |
| --- | --- | --- | --- | --- |
| write + fsync, opened ahead | 1.2, 0.9 | 0.8, 0.7 | 4.2, 4.0 | 3.7, 3.6 |
| open, append and fsync | 1.1, 0.7 | 0.8, 0.7 | 4.4, 4.1 | 3.3, 3.1 |
| a server's load | 1.6, 1.6 | 1.4, 1.4 | 8.1, 8.0 | 9.0, 8.5 |

Builds shared that disk, so the p99s lay between 5 and 309 ms, and were worse afterwards in five pairs of six. The server's medians were 3.6 and 13 ms before, and 1.5 and 4.5 after. The effect on the tail has yet to be measured on an idle machine.
On tmpfs the new code has no such tail. Open, append and fsync had medians of 315, 369 and 326 µs and p99s of 0.9, 1.4 and 1.8 ms. A trusted clock had 328, 342 and 279 µs, and 1.9, 2.2 and 0.8 ms.

**Sharing a packet among shards lost** (f07f4471). The volumes of one shard already share a question. The trial sent each question that had no record to travel with through the first shard, as heartbeats go.
Dovecot fell from 479 and 486 deliveries a second to 343 and 384, with as many writes. A server's load made 7.7 and 9.0 writes for each fsync in place of 9.5 and 9.4, and its p99 was 27 and 20 ms in place of 36 and 38, on cores that were too few for it.

| Dovecot, 8 clients, tmpfs; three alternating runs of 3 s | deliveries a second | of a trusted clock | the daemon's writes for each |
| --- | --- | --- | --- |
| a trusted clock | 1,262, 887, 919 | | 10, 10, 10 |
| `confirm_within_ms = 10` | 1,016, 812, 1,150 | 0.81, 0.92, 1.25 | 12, 14, 12 |
| a guest | 472, 509, 598 | 0.37, 0.57, 0.65 | 79, 80, 76 |

The target of 0.85 is met at the median, but the noise is greater than the margin.

## What we got wrong

- Replies to writes can now pass each other, and the list of a node's unstable changes assumed that they came in order.
- A write can be committed before it is confirmed. Its reply must then not call it unstable, or an idle node would wait for a further commit for ever.

## Tests

The engine's `directed/guests.rs` pauses a primary with its clock stopped, and tries every kind of call. The simulator's `--virtualized --walking` runs catch a reply or a direct answer that skips its confirmation.
Half of the simulator's walks that open a file do so for appending. `a_link_into_another_volume_confirms_both` runs on real nodes.
