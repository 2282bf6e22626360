# Passing a lock on without a commit

> - **Problem.** 300 processes taking turns under one lock ran at 0.28 to 0.38 of the rate of a
>   single process, because each turn took three commits.
> - **Options.** Grant before the commit and fence on a loss, have nodes reclaim locks as NFS does,
>   pass the lock within a node, or record the next holder (the "heir") in advance.
> - **Decision.** The next holder is recorded in advance, and a turn takes one commit.

**Problem.** 300 processes that lock, read, write, fsync and unlock ran at 0.28 to 0.38 of the rate
of one over three nodes, and at 0.16 over eight. The target is a half. A turn cannot cost less than
its fsync, so everything else in it has to fit in the time of one more commit.

## What a turn cost

Read from the code, and from a trace of every call and message on real nodes:

| step | commits before | now |
| --- | --- | --- |
| the grant | 1 | 0 |
| the read | 0, but a round trip | 0, and no trip |
| two writes and the fsync | **2** | 1 |

The two was a surprise. The write lease was meant to come with the lock and make that one. But a
route used a grant only if the node had made no leased write since the *call was sent*, and a call that
waits behind a hundred neighbours never passes that test. So the lease was given straight back. A grant
now says how many of those writes it knows of (ec407b5).

## The grant

Compared by reasoning. Only the last was built.

1. *Answer early, and fence the holder if the record is lost.* With a queue there is nearly always
   such a record, so a takeover would give `EIO` to a process on a healthy machine.
2. *Keep locks out of the stream, and have nodes reclaim them*, as NFS does. A new primary must then
   hold up every lock for a node that may be dead, or take locks from one that is only slow.
3. *Let a node pass the lock among its own waiters.* It gives up the order of arrival, and does
   nothing for a file with one waiter on each machine.
4. **Name the next in line ahead of time.** The note of a file's locks also names the first waiter,
   the *heir*, and is committed by the holder's own fsync. The stream then errs only by having a lock
   too many, so the heir can be told at once. After a takeover it counts as a holder until its route
   says whether it is still waiting, and the file waits for its backlog as for the last writer's.

The price: after a takeover, a try for that lock can be refused on account of an heir that never had
it, until that node is heard from or its session ends. Only exclusive waiters on other machines are
named. The primary's own are answered before the commit anyway.

**Evidence.** `cargo run -p emberfs-model -- heirs 2 1 1 2` visits 479,226 states, and fails with each
of three flaws. The lease model has heirs too, and fails if a new primary ignores their backlogs.
`cargo run -p emberfs-sim -- 0 --count 200 --contended` passes on some 34,000 locks in this way, under
every fault. We planted a grant that does not wait for its note, and the simulator did *not* catch it
in 3,000 seeds: we believe it only ever gets its holder fenced, which the checker allows. So that rule
rests on the model and on a directed test.

## Records that linger

An early answer is no use if its record starts a flush, for the journal has one in flight and the
holder's fsync then waits for two. The same made one process alone pay twice. So a record under 1 KB that
nobody waits for stays back for up to 500 µs (`replication/src/linger.rs`). This is also what makes an
uncontended lock cheap on the primary's machine. From another, a lock and an unlock still cost a commit each.

## The read: a wrong guess

The grant first carried the 4 KiB at each end of the file. That passed its test and never worked on
real nodes, where every holder still read from the primary. We think that the shared area would not give
those bytes without a fetch. The grant now carries what the *tail* has there, which is what the last
holders wrote (d122901). Any other read waits for the commit of the grant, as it used to.

## Figures

On an idle 32-core AMD machine, all nodes on its one disk, three runs of 2 s. Turns a second:

    NODES=3 RUN_SECONDS=2 scripts/measure disk library:hot-lock=1 library:hot-lock

| through the library | one process | 300 over 3 nodes | 300 over 8 |
| --- | --- | --- | --- |
| before (b7eb16c) | 1,574; 1,566; 1,763 | 591; 512; 471 | 209; 250; 250 |
| with heirs, and the read still travelling | 2,716; 2,933; 3,077 | 1,096; 1,228; 1,239 | 324; 382; 316 |
| now (f74cfbb) | 2,536; 2,067; 3,029 | 1,003; 1,269; 1,364 | 510; 555; 466 |
| and with a core that yields (b3507c0) | | | 1,104; 1,270; 1,076 |

Both rates about doubled, so the ratio was still missed. Bringing the read with the grant gained nothing
that these runs can show over three nodes. The rows are from two sittings.

## Who gets the processor

One process took 360 µs for a turn, and 300 took 1,000 over three nodes and 2,000 or more over eight. We
expected the rest to be messages and wake-ups, and planned to shorten those. First we stamped every call,
message and flush in every core (cba2a51: `exp/run`). **The median turn was already near the target. The
mean was not.** Through the library, on the idle machine, single runs of 1 s; median / mean in µs:

| | turns a second | until the heir reads | its writes | its fsync | until it unlocks | until the next grant |
| --- | --- | --- | --- | --- | --- | --- |
| 3 nodes | 948 | 106 / **203** | 36 / 43 | 398 / 417 | 11 / **117** | 65 / 60 |
| the core yields when idle | 914 | 100 / **191** | 36 / 44 | 420 / 445 | 11 / **132** | 66 / 62 |
| the flusher does not poll | 1,040 | 78 / 92 | 34 / 39 | 488 / 587 | 12 / 16 | 63 / 58 |
| 8 nodes | 228 | 99 / **442** | 33 / **752** | 403 / 531 | 9 / **260** | 76 / 102 |
| the flusher does not poll | 239 | 87 / **267** | 34 / **888** | 514 / 732 | 11 / **304** | 78 / 97 |
| the core yields once after each turn | 800 | 85 / **286** | 33 / 87 | 409 / 430 | 10 / 50 | 76 / 99 |
| the core yields when idle | 858 | 84 / 126 | 56 / 91 | 454 / 586 | 20 / 92 | 93 / 108 |
| and never gives up polling | 932 | 69 / 132 | 36 / 45 | 455 / 482 | 13 / 77 | 81 / 90 |

The bold steps are those in which only the lock's holder has to run. Now and then it does not, for a whole
time slice, and 299 others wait with it. Which change cures it shows whom it was behind: over three nodes
a flusher, and over eight a core as well. Only at eight did nodes fall asleep between their turns, 0.65
times a turn, so we believe that waking them is what heaps the threads on one processor.

The flusher now yields while it polls; it did not yet in these runs, though it does in that commit. A core that always
yields once raised mail's median ([bursts.md](bursts.md)), so it yields only during a *relay*: for 50 ms after a
lock has passed to a waiter with others behind it, or another writer has changed a watched file. It also
polls through those 50 ms. And since yielding looks like contention, which sent the cores to sleep four times
a turn in the seventh row, a core in a relay gives up only when it has had under a quarter of its time.

`git show 36a99df:docs/performance.md` has the result.

We did not build:

- *Waiting in the library's channel, with the heir woken early.* It could save at most the first column, a
  seventh of a turn. Through the mount that step took 37 µs, so we think that the rest is the library's own code gone
  cold. And signals, a killed waiter and a close by another thread would each need what the kernel now does for us.
- *Preferring waiters on the holder's node.* The grant would still come from the primary, and the last column
  is only 10 to 15 µs longer with eight nodes than with three. That is not worth the order of arrival.

## Why 5,000 turns a second are out of reach

That became the target when a stress test, with three nodes on six cores and no polling, got 700. These are single runs of 4 s on 32 idle cores, with three nodes:

| turns a second | one process | 3 | 30 | 300 |
| --- | --- | --- | --- | --- |
| on tmpfs | 5,732 | 3,583 | 2,426 | 2,181 |
| on disk | 1,368 | | | 483 |

Each turn has an fsync under the lock, so no two turns can share a commit, and one process on the primary's node is the limit. On disk that is far below the target.
On tmpfs it leaves 25 µs for a turn on another node to wake its process and cross the network four more times. **The target is missed.** [A longer timer](unawaited-records.md#locks-that-have-waiters) has since removed a needless flush.

A holder on the primary's node still waits for a commit at each write, because other nodes have the file open (R2). That is a third more commits in this load. Its lock could name the file in the stream, as another node's does.
But an unstable write has no replay, so a primary that survived a takeover would need a new rule to fail the others' fsyncs. We did not build that.
