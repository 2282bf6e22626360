# Bursts, and pacing

> - **Problem.** Beside 400 MB/s of large writes, mail waited 3 to 5 ms at the median, because the
>   engine's thread was saturated.
> - **Options.** Fewer copies, another allocator, sending from other threads, holding heavy writes
>   back, and splitting large writes.
> - **Decision.** All but the first were kept. With 1 MB writes sent in fragments, mail's p99 beside
>   the burst fell from 5.4 to 8.3 ms to under 1 ms.

**Problem.** 400 MB/s into one node must hold, with ordinary mail beside it under 1 ms at p99. At
first the rate barely held, and the mail waited 3 to 5 ms at the *median*. The core thread was
saturated, so every small call queued behind megabytes.

Profiles and the figures on this page are from a 32-core Intel machine that was busy with other work.
They say where the time went. The results are in `git show 36a99df:docs/performance.md`.

| the primary's core thread, in the burst | share |
| --- | --- |
| copying, seven times for each byte | 26% |
| waking callers | 11% |
| page faults and zeroing | 8% to 13% |
| encrypting for two replicas | 8% |
| the kernel's side of sending | about 10% |

## What we did

1. **Another allocator.** Records are made on the core and freed by digestion, and glibc kept giving
   the memory back to the kernel. With mimalloc, zeroing pages left the top of the profile.
2. **A pump for each connection** (`net/src/pump.rs`) encrypts and writes batches of 32 KB or more.
   Small messages still go from the core, as a sleeping pump would be slower. With 1 and 2 together,
   the mail's median fell from 5.4 ms to 0.24 ms, in single runs.
3. **Acknowledgements go on the other connection during bulk.** Timing each turn showed that the
   core now spent a quarter of its time reading acknowledgements: the pump held the socket and the TLS
   state. That step fell from 18 µs at the median and 80 at p90, to 6 and 11.

We had planned to remove copies first. Three of the seven could go, but they are the ones that hit the
cache, and were reckoned at a tenth of the thread.

## The right of way

A light fsync waits for every heavy record that is before it in the stream, and we believed that only
separate volumes could avoid that. But a write that has not returned is in no order with anyone else's
calls, so it need not enter the stream yet. Heavy writes now wait outside it (`engine/src/admission.rs`),
and enter 64 KB at a time, with a pause of 100 µs after each light write. Pumps also encode what they
send, which took two of the seven copies off the core.

Mail's service time beside 400 MB/s, as p50 / p99 in µs. The Intel machine was idle; single runs.

| each heavy write | before | after |
| --- | --- | --- |
| 64 KB | 108 / 668 | 76 / 219 |
| 256 KB | 153 / 2,546 | 143 / 1,028 |
| 1 MB | 669 / 5,628 | 102 / 2,728 |
| 1 to 8 KB, by 40 processes, who reach only 320 MB/s | 415 / 2,495 | 267 / 1,532 |

On the AMD machine all this **changed nothing**: 1.5 to 2.5 ms before and 1.9 to 2.3 after, in six
runs each. That had another cause ([waiting.md](waiting.md)).

## Large writes

A write of up to 1 MB is atomic, so it was one record, and mail waited for all of it on the core, on the
link and on the replica. We had believed that cutting it up must break atomic appends. The options:

| | why not |
| --- | --- |
| a link for bulk, or copying on another thread | Commits are in order, so mail would still wait for the record. |
| data sent beside the stream, ahead of its record | Each journal still takes 1 MB in one step. |
| data written beyond the file's end, and the size last | No use for overwrites, and other appenders must wait. |
| pieces kept as notes in the shared area | Some bytes are written twice, and a new primary can miss pieces. |
| **pieces in the stream that change nothing** | |

Only the last was built. The write is still planned, checked and ordered in one step, by its last record.
Its price is one rule: no digest ends amid pieces. So they are never stored, exported or cleaned up, and
any record without a mark drops them, as a new primary's opening does. The simulator's `--heavy` cuts
every write in four. With the rule taken out, 80 of its first 100 seeds fail.

Through the mount the core still copied each megabyte twice in one step, some 400 µs by the profile. So the
library now takes such writes, and stages them 64 KB at a time. Without the library, that step remains.

Pieces alone did half the job: the core puts them out faster than a replica takes them. The settings are
in `b00d364`. On the idle AMD machine, mail's p99 in ms beside 400 MB/s of staged 1 MB writes:

| | |
| --- | --- |
| in one record | 5.4, 5.9, 8.3 |
| in pieces | 3.0, 3.9, 3.8 |
| and at 1 GB/s at most | 1.1, 2.5, 1.4 |
| the same, without the pause after mail | 1.6, 2.0, 1.5 |
| **two pieces uncommitted, or else 500 MB/s** (a later run and commit) | 0.95, 0.96, 0.91 |

We had ruled out a limit on the bytes in flight, since it caps the rate by the round trip. With a floor
under the rate, it does not.

We missed one cost. A new primary joined the pieces of every undigested write, on the core, which took
140 ms for 215 MB. It now lays them into its tail as they are.

## A burst of mail

400 MB/s of 1 to 8 KB is 87,000 writes and as many fsyncs a second, so 11 µs of the core for each pair.
**We did not get there.** On the idle AMD machine, with 40 writers unless it says otherwise, in MB/s:

| | |
| --- | --- |
| as it was | 174, 156, 132 |
| without the pause after mail | 177, 152, 156 |
| the same, with 80 µs between shares | 174, 149, 134 |
| the same, with no gap and 20 writers | 143, 139, 103 |
| **pumps take batches of 9 KB while awake** (a later run and commit) | 212, 172, 171 |

We expected the pause to cost a sixth of the rate, and it cost nothing that we could see. The last row also
has other changes, to the couriers and to opens, so the pumps' share in it is not known. On the busy Intel
machine, with its threads pinned, one run of it reached 336 MB/s. In another the core was full, and had no peak:

| | share |
| --- | --- |
| system calls: a third of that for the ordinary mail's opens and closes, and a third for the links | 30% |
| copying: from the process's log, into the record, into the journal | 16% |
| looking at eighty process logs | 7% |
| the rest, in which no function had reached 2% in an earlier profile | 47% |

Nothing there halves the cost. That would take more than one core thread, with the volumes dealt out.

## Pacing

A writer pays for each byte in time, at a price that rises with the journal's fill, and the first
64 KB of debt is free. The *answer* is held back rather than the write, so that nobody who reads or
fsyncs the file waits for its writer's pause.

The first price stopped rising at 500 KB/s a writer, so that mail could never be slowed. That put the
cliff back: with digestion held to 1 MB/s, forty mail processes filled the journal, and their writes
failed. The price now also grows as the room shrinks, and mail is slowed only in the last fifth.

**The longest pauses came from deleting.** With digestion at half, a writer of 64 KB pauses for 3 ms, yet one
had waited 111 ms, and 30 to 45 was usual. Those runs began just after another's files had been removed.
A trace showed checkpoints of 150 to 520 ms, in place of 15, while gigabytes of segments were being deleted.
The journal filled meanwhile, and the price rose. Segments are now deleted 64 MB at a time, and the longest
wait in six runs was 15 ms.

Writers of 1 MB must pause some 50 ms on average, and the price swings by three to one between checkpoints.
We gave it play (`f888bb7`), so that it would ignore those swings. The longest pauses were then 137 to 177 ms,
and are 151 to 166 without it: a slow checkpoint goes through any play. It was removed. A cap on the pause
would let many such writers fill the journal, at the mail's expense, so there is none below a second.

## Where the core and its callers wait

The p99 with journals on tmpfs was five times the floor's, while no turn of the core took long (p99
under 50 µs). So we tried the scheduler. All variants are in `6b2960b`. On the idle AMD machine, three
runs, through the library; service time at 1,667/s as p50 / p99 in µs:

| | tmpfs | tmpfs flat out, a second | disk |
| --- | --- | --- | --- |
| the floor | 18 / 36, 25 / 68, 20 / 40 | 55,000 to 61,000 | 375 / 1,512, 448 / 874, 461 / 927 |
| as it was | 76 / 204, 91 / 241, 91 / 262 | 43,000 to 47,000 | 442 / 1,009, 590 / 1,591, 515 / 1,249 |
| never give up polling | 90 / 285, 93 / 303, 95 / 271 | 46,000 | 445 / 1,050, 434 / 932, 478 / 1,081 |
| and pin the core | 76 / 210, 84 / 255, 89 / 254 | 11,000 to 12,000 | |
| and raise its priority | 75 / 207, 77 / 246, 94 / 300 | 47,000 to 51,000 | |
| and couriers make every wake | 85 / 225, 89 / 228, 94 / 240 | 52,000 to 56,000 | |
| and callers poll for 2 ms | 87 / 232, 87 / 365, 84 / 268 | 57,000 to 60,000 | 361 / 852, 551 / 1,858, 443 / 1,026 |

We were sure that pinning would mend the p99, since the floor pins. It did not, and flat out it lost
three quarters, probably because the pumps inherited the core's one processor. None of these moved the
p99 on tmpfs. Polling for longer took some 60 µs off the median on disk in two runs of three, but
raised the p99 flat out from 2.2–2.7 ms to 3.4–3.7. So callers poll for long only while few are waiting.

The mail's p99 in a burst sits at 2 to 2.7 ms on that machine whatever the rate, which is about one
time slice. So we guessed that callers were waking behind a polling thread, and had the core, the
flusher and the pumps yield (17ccfea). In three alternating runs the burst's p99 went from 2.0, 2.1 and
2.9 ms to 2.1, 2.3 and 2.4, and the median without a burst rose from 91, 86 and 114 µs to 147, 109 and
118. The longest waits were shorter, but it was not kept. The cause is in [waiting.md](waiting.md).
