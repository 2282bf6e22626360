# Replication: one way for an epoch to begin

> - **Problem.** An epoch can begin in four ways: a takeover, a restart, a planned handover, and a
>   volume's first start.
> - **Options.** Four procedures, or one.
> - **Decision.** One election serves all four. In virtual time, 30 volumes were served again within
>   100 ms of the lease's end. [The design](../docs/design.md#compared-with-raft) compares the protocol
>   with Raft.

`crates/replication` commits records, keeps the volume lease, chooses primaries and catches copies
up. This is why it has the shape that it has. Times marked *virtual* come from its tests, where a
message takes about 0.2 ms, a flush 1 ms and a job of the shared area 2 ms. They count round trips
and timers, and say nothing about a real machine. Except where it says so, the alternatives below
were weighed on paper and not built.

## One takeover, not four procedures

The design describes a takeover, recovery after a restart, a planned handover and, by implication,
a volume's first start. Written separately they would need four safety arguments and their
interactions. Here they are one: copies whose promises have ended say so; the best of them swaps
the map; the others seal; it commits an opening record. They differ in two places only.

| | promises end | enough copies is |
| --- | --- | --- |
| takeover | after a term | two trusted |
| restart | a term after the start | two trusted, or else all three |
| first start | there are none | two that found epoch 0, with empty logs |
| handover | when the primary releases them | two trusted |

The plan was to compare logs shortly *before* the lease ends, to meet the 250 ms. That needs a copy
to agree to a takeover while still bound, and to take it back if the primary returns. It turned out
not to be needed: after expiry a takeover is about four round trips, a swap and two flushes. With 30
volumes, all are served within 100 ms (virtual) of the dead primary's lease ending, and 45 ms of
that is the margin for drift.

## Memory first, the journal second

A record always goes into memory, and into the journal when there is room. The obvious way, to
refuse it when the journal is full, needs a "full" answer, a back-off and a reserve for opening
records. This way a full journal is only a late acknowledgement, and the primary's window of 4 MB
is what bounds a replica's memory.

Records are never sent again on a timer, since that buries a frozen replica deeper. A quiet line
gets an empty probe, which also carries the last commit index. A test pins the result: a commit is
exactly one message each way for each replica, and an idle volume sends nothing.

    cargo run --release -p emberfs-replication --example cost

| three runs, on a busy machine (load 73 on 32 cores) | 1 volume | 100 volumes |
| --- | --- | --- |
| a commit, all three nodes together, without I/O or encoding | 2.0, 2.0, 1.3 µs | 1.9, 2.2, 1.4 µs |
| a turn with nothing to do | 18, 17, 12 ns | 16, 12, 12 ns |

The floor for a commit on tmpfs is 12 µs, so the protocol was left as it is.

## A wrong guess: full journals can deadlock

The usual rule is that a record of an earlier epoch is committed only by a later one of the current
epoch. We saw on paper that this could deadlock with bounded journals, and judged that pacing made
it too unlikely to matter. The first 300 random seeds found it. After a power cut nobody remembers
what was committed, so nothing can be digested, so the journals stay full, so the opening record
that would settle everything has no room.

- *A reserve for openings* is not enough: a replica needs every record before the opening too.
- *Writing the commit index to the journal* costs an entry per flush, and does not help where the
  journals are full of records that really are undecided.
- *Chosen:* a record that **all** copies have flushed is committed, whatever its epoch. No copy is
  left that could win without it. A power cut needs all three copies anyway.

That has one hole: an old disk can bring back a rival log that had been truncated. So a copy that
seeks a primary also says what it knows to be committed, and an untrusted copy that contradicts
this drops its tail. Both cases are now named tests in `scenarios/recovery.rs`.

And "all" left the deadlock in place when one node was gone for good. A copy that the operator has given
up is no longer waited for here either. Nor was that the end of it: [full-journals.md](full-journals.md).

## Importing without losing a vote

A half-imported copy cannot be read, yet it may be the only survivor with some confirmed records.
Barring it from takeovers would stall the volume until the dead node returned. So an import leaves
the log alone until it has durably ended, and such a copy may win. It then serves nothing, passes
its records on, and hands over.

The importer drives, and any complete copy can be its source. That is what lets three copies with
different damaged files repair each other. The scenarios showed three needless waits here, all fixed:

- After an import the primary found out only by its next probe, up to 160 ms later. A takeover that
  had to wait for an import took 305 ms (virtual) from the end of the last promise. The importer
  now says so at once.
- A failed repair backed off for seconds even if it had left the copy incomplete and unable to
  digest, so its journal filled and writers were slowed.
- A replica that had just caught up counted for pacing while its journal still held the burst.

One seed in 10,200 then found a deadlock. An import that was cut short needs a snapshot at least as
new as the one that it began with. Its source had crashed and lost that part of its digestion, could
not digest again without a commit, and could not commit without an importer. But the importer's need
is itself proof that the stream is committed that far, and a new primary now takes it as such.

Imports are now staged beside the copy, and it is unreadable only while one is put in place.
[imports.md](imports.md) tells why.

## Claims that come to nothing

A claim is made on what the others said a moment before, and two things could make that untrue.

*Late records put another copy ahead.* The claimant pressed on for 750 ms, or up to eight times that,
and the better copy made way for 400 ms after each message of it, however late. Letting that copy simply
claim over it would be unsafe for time: the first may yet win with the third, and deposing a winner costs
a term. Only the claimant can tell. It now withdraws once a voter is ahead and no vote that may still
come could make up for that, and every standing passes the news on. The test allows the better copy
50 ms (virtual) from the start of the bad claim. A claimant that *dies* still costs 400 ms after the last
message from it.

*A replica promised again just after it had said that it was seeking.* It held back only if it knew that
a quorum agreed, and it need not know. The other's claim then deposed the primary, and could not win for
a whole term. One seed in 8,000 met this. Having sought is now enough to hold back for 250 ms, which is
also the price: a replica that was cut off alone is that much later with its first promise.

## Replacing a copy

The primary overlaps the old and new quorums until the new copies have everything, *including the
lease*, and then switches. No writer pauses. At first the map was the only record of which nodes hold
the copies, as that was the smaller change. It did not survive a map restored from an old backup, and
the copies now keep the record themselves: [restoring.md](restoring.md).

The random test found that a node that had left kept its last undecided records for ever, and that
they could fill its journal and stop its other volumes. It now drops them. That fix was too eager
at first: a newcomer cannot tell being abandoned from a swap that is late, nor any copy from a map
that was restored ([attacks.md](checks/attacks.md)). So it waits for the primary's word.

## Heartbeats are not enough

They have a connection of their own, so they can get through while records do not, and the primary
then kept its lease and committed nothing. Giving the lease up whenever commits stall would be wrong:
if the replicas' disks are at fault, a takeover mends nothing and stops the reads too. But a replica
answers a probe whatever its disk is doing. So the primary asks no promise of one that has answered
nothing for a second, and is replaced about five seconds after its records stopped. Our first version
also stopped asking a newcomer, for which that request is the invitation. The 300 default seeds of the
random test missed it, and 3 of the next 2,000 failed.

## Can the tests fail?

    SEEDS=0..10200 cargo test -p emberfs-replication random_faults    # all pass; 300 by default

The five planted bugs that belong here are each caught by the random test, which checks that too.
We also broke twelve rules by hand, one at a time. Five were caught. Seven passed 1,000
seeds and every scenario, among them **all four** rules of replacing a copy: the test did replace
copies, but a loss showed only if the primary also died in a window of milliseconds.

- The oracle now checks the cause and not the effect: whenever a record is confirmed or the map
  changes, two of the copies *in the map* must hold it. That caught three of the seven.
- Three more needed scenarios of their own: a promise renewed while a claim is on its way, the flush
  of a record that has since been truncated, and a lease that rests on the outgoing copy.
- One is still not caught: counting an untrusted copy's acknowledgement. We believe that it is
  harmless, as such a copy has read the map and has flushed what it acknowledges. R13 forbids it,
  and so does the code.

## What it does not promise

The random test steers clear of the first two.

- **A map that goes back without a trace, if two former copies have lost their disks too.** A restored
  snapshot leaves one ([restoring.md](restoring.md#noticing-the-restore)).
- **Damage on one copy and a lost disk on another** count as two losses. They may cost the damaged
  file, but not the volume.
- A copy further behind than the history in memory catches up by rounds of imports. That ends only
  if importing is faster than the volume is written.
