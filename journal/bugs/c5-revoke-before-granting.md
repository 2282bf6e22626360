# C5 closed. A lock passes on only after other volumes have revoked its tags

## The problem

A process holds a lock in one volume and changes a file in another. The lock passed on by time, and the change was stopped by time, so a stopped clock let the change land
under the next holder. Each fix had added a clock: [a deadline](u1-lock-in-another-volume.md), [the replicas' clocks](c5-paused-clock.md), [a causal clock](c5-all-clocks-stop.md) and
[the date](c5-causal-clock-falls-short.md). Two expected failures remained. We had argued that no protocol could help, but that assumed that the lock's volume never asks the other.

The deadlines caused two outages as well, both found by an audit. A change whose deadline had passed stayed parked until its route gave up the session, which fenced bystanders
4.5 s into an ordinary takeover. And a rebooted node waited a lease term before it replaced its sessions, and another if it was reloaded meanwhile, so calls took up to 5.47 s.

## The fix

`engine/src/tags.rs` has the protocol, which resembles the blocklist and epoch barrier of CephFS. The lock's volume commits a note, and the call carries that note's tag. A dead session's
locks stay held until the other volume has committed that it refuses the tag. A refused call goes back to its queue, and fails there alone.

The model (`testing/model/src/revocation.rs`) has 295,017 states with two notes and one takeover, and no clock. It catches nine flaws: granting before revoking; using an uncommitted note;
relying on an uncommitted grant; forgetting a revocation with a session; checking a tag on arrival; acknowledging before the commit; dropping an old note; unlocking some time after a
timeout; and a tag without an epoch. Its first run failed without any flaw, because the model lacked the engine's rule that every reply waits until the end of a session is committed.

## The options

| question | option | outcome |
| --- | --- | --- |
| How does a note end? | After an idle time | It is a clock again, and the model finds the late change. |
| | When its node says that all calls are answered | It needs counts across shards, restarts and calls in doubt. Not built. |
| | **Always by revocation** | A live node whose tag is refused just asks for another. So notes are retired after a minute and at each new primary, and nothing is counted. |
| Whose locks does a note keep? | All of its session's | Built first, in 165305e0. With two copies of one volume out, an audit saw 13 waits for locks fail in sound volumes. |
| | **Those on the files that it names** | Beyond 64 files it names all. |
| May a process that could have inherited a `flock` take a tag? | Always | One `flock` would make its volume depend on every volume that the node writes to. Not built. |
| | **Only if an inspection has not cleared it in 50 ms** | |
| Does a call to a primary on the same node need a tag? | **Only in a guest** | A node that trusts its clock checks the lock's session as it executes the call. |

A guest's change used to wait for a renewal of each lock's session, which tags make needless. In 400 simulated runs with stopped clocks and every lock in another volume, processes made
448,613 calls where they had made 388,721. Neither build failed in those runs, so only the directed tests show the old bug. With the check of tags removed, 4 of the 400 lose an update.

## What it costs

- A process that has no lock in another volume, on a node where nobody has a `flock` there, pays nothing. Nor does any fsync, logged write or leased write, or a trusted node's call to its own primary.
- Otherwise a holder's first call waits for one commit in the lock's volume. So does its first call under each further file's lock, after each grant that returned before its commit, and once a minute.
- While anybody on a node has a `flock`, other processes' changes to remote volumes wait for one inspection for each new `flock`. In a guest that holds for local volumes, and now for reads too.
- If a holder's node dies while the other volume is down, the noted locks stay held. Their waiters get `EIO`, until that volume returns or is removed.

None of this was timed on real nodes.

## What remains

- **Version 2 has no notes.** Until the cluster is finalized, a call has one deadline on its primary's clock. That fails if the clocks of that primary and of a replica stop in the same pause.
  There a call whose lock is lost still ends its session, and a rebooted node still waits a term.
- An heir that died between making a call and being inspected had closed its descriptors, so it looked like a stranger, and its call went without a tag. An inspection that finds its
  process gone now counts it as an heir, for tags only.

## Tests

The engine's `directed/revocation.rs` has a test for each flaw that can be staged there, and the two former expected failures. The simulator's `--straddling` runs guard every counter by a lock in another volume.
