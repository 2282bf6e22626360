# Bursts, and pacing

**Problem.** 400 MB/s into one node must hold, with ordinary mail beside it under 1 ms at p99. At
first the rate barely held, and the mail waited 3 to 5 ms at the *median*. The core thread was
saturated, so every small call queued behind megabytes.

Profiles and the figures on this page are from a 32-core Intel machine that was busy with other work.
They say where the time went. The results are in [docs/performance.md](../docs/performance.md).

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
calls, so it need not enter the stream yet. Heavy writes now wait in the shell (`core/admission.rs`),
and enter 64 KB at a time, with a pause of 100 µs after each light write. Pumps also encode what they
send, which took two of the seven copies off the core.

Mail's service time beside 400 MB/s, as p50 / p99 in µs. The Intel machine was idle; single runs.

| each heavy write | before | after |
| --- | --- | --- |
| 64 KB | 108 / 668 | 76 / 219 |
| 256 KB | 153 / 2,546 | 143 / 1,028 |
| 1 MB | 669 / 5,628 | 102 / 2,728 |
| 1 to 8 KB, by 40 processes, who reach only 320 MB/s | 415 / 2,495 | 267 / 1,532 |

A write of up to 1 MB is one atomic record, so mail can still be behind that much. Cutting it up would
mend the third row and break atomic appends. A limit on the heavy bytes in flight was ruled out on
paper: it would cap the rate by the round trip, at 40 MB/s for 128 KB and 3 ms.

On the AMD machine all this **changed nothing**: 1.5 to 2.5 ms before and 1.9 to 2.3 after, in six
runs each. That had another cause.

## Pacing

A writer pays for each byte in time, at a price that rises with the journal's fill, and the first
64 KB of debt is free. The *answer* is held back rather than the write, so that nobody who reads or
fsyncs the file waits for its writer's pause.

The first price stopped rising at 500 KB/s a writer, so that mail could never be slowed. That put the
cliff back: with digestion held to 1 MB/s, forty mail processes filled the journal, and their writes
failed. The price now also grows as the room shrinks, and mail is slowed only in the last fifth.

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
