# File leases are held by nodes, and survive a takeover by validation

> - **Problem.** A node that holds a write lease acknowledges writes before they are committed. A
>   takeover ends every lease, and must not fail the programs on healthy machines.
> - **Options.** Refuse those writes, record leases in the stream, or validate each write against
>   the file's last writer.
> - **Decision.** The new primary validates and replays the writes. A file waits up to 200 ms for
>   its last writer's node to report them. The options were compared on paper.

**Problem.** A reader on another machine should cost no round trip, and a writer there should not
wait for a commit on every write. But each lease is something that others must wait for when its
holder dies, and something that a takeover must deal with.

## Who holds a lease

The starting design delegated leases twice, from the primary to a node and from the node to a
process. We stop at the node. Its processes' logs are all in memory that the node can read, so it
merges them by the time at which each record was published, and drains them before any call that
waits (R9). Two processes on one machine can then write one file without either taking anything from
the other, and a frozen process holds nothing.

## Writes under a lease, across a takeover

A file lease cannot outlast the volume lease, so a takeover ends them all. Read strictly, R8 would
then refuse every write that a healthy machine had buffered since the primary died, and fence its
writers: one dead server would give `EIO` to programs on all the others.

1. *Refuse them.* Safe, but programs elsewhere do not "carry on".
2. *Put leases in the stream.* A grant would cost a commit, and a new primary would have to wait out
   a holder that died with the old one, beyond the 5 s that callers are promised.
3. *Validate.* Every inode notes the session that last changed it. A leased write is accepted, in
   any epoch, if that is still the writer's session and the session has not ended.

We built 3. If anyone else changed the file in the moment between the takeover and the resend, the
write is refused and the writer fenced, so it can never land on top of newer data. If the holder is
itself cut off, its session ends after a term, and what it had not committed never appears.

At first that gave something up: in that same moment, an fsync on a third machine did not cover the
writes still on their way, and a read missed them. With the holder cut off, the moment was 4.5 s
long, and a test on real nodes showed a write appearing after an fsync and a read had both gone
without it. So now a file waits for the session that last changed it, until that has told the new
primary of its backlog and sent it. A session that is silent for 200 ms is passed over, and then has
its backlog refused (`primary/backlogs.rs`).

## When to grant

A read lease comes with any answer about a file that is not hot. A write lease comes with the second
change in a row by one node, so a single delivery to a cold mailbox leaves nothing to recall. Leases
unused for 3 s are given back, because a node that dies holding one costs the next writer a term.

Grants ride on answers, and answers can be held or overtaken, so a recall may arrive before its
grant. Grants are numbered, and a holder never uses one that is no newer than the last it gave back.

## A wrong guess

We meant to skip the recall when a node changes a file that only it has leased, and let the answer
tell it what to drop. But if that answer is delayed, the primary no longer knows of the lease, and a
second change by someone else recalls nothing: the holder serves stale data after an fsync. Now every
lease is recalled, the changer's too, and a node gives back in advance those that it can foresee.
