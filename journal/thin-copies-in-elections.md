# A thin copy lets a full one win

## The problem

A thin copy, T, was an ordinary candidate. It cannot serve, so it shipped its records to the full copy, C, and handed over. That put an epoch without a primary
between two real ones, and everything that a primary learns from the election was then about T: who had failed, whether on purpose, and whose leased writes may be replayed.
And T could win again after its own handover. [The bugs](bugs/cr3-thin-copy-wins.md) were a stale read, lost locks, and outages without end.

## The options

| design | result |
| --- | --- |
| The successor skips an epoch that never served | Tried first ([TH11](bugs/th11-thin-winner-fences-sound-nodes.md)), and kept. On real nodes it mended CR5a, CR5b and CR8. A dead node's lock still took 6.0 s, and four volumes still went through 179 epochs in 40 s. |
| Each release names the last primary that served | Not built. A release is part of every vote, so three messages would need new forms, and it ends no outage. |
| T never stands | Not built: it deadlocks. If C has left T's memory or cannot be read, it needs a snapshot, and only a primary can commit what a snapshot holds. |
| T replaces C's log with its own, before the election | Not built. A late message could then remove a record that every copy had flushed, which counts as committed whatever its epoch. |
| **T lengthens C's log within one epoch, and claims for C** | Chosen. |

## The rules

1. T does not stand while a full copy in the pre-vote can win. It claims the epoch for that copy if no claim appears: after the usual second, or after 150 ms for the successor of a handover. A later claim would lose to the primary that is stopping.
2. If C's log is a prefix of T's, ends in the same epoch and lacks at most 4 MB, T relays the rest. That is all that a replica in sync can lack. The pre-vote begins a second before the promises run out, so the relay costs no time.
   Since the epoch is the same, C knows that primary and its lineage.
3. T waits a second for a relay to arrive, or for a live successor's first pre-vote.
4. T stands if no full copy can win even so, or if two of its claims have failed. After a power cut all three copies must vote, and T may be the only one that reaches both others.
5. A primary that does not serve has no writers to stop, so it waits a second for its successor's answer, and not 70 ms.

A relay is safe because an election's safety needs only two things of a log: it is a prefix of some primary's, and it loses no record that it has acknowledged. C acknowledges nothing to anybody for a relay.
The models were not changed: that of thin copies takes an election as one step, and none has a relay. The cluster tests' oracle and the simulator run the code itself.

## A storm on the way

Seed 77 of the random cluster test then hung at version 5. A copy that was completing a damaged log kept dropping the record that it was given, and asked both peers again at once for each answer.
It now asks at once only if its log has never been as long.

## The cost

One message, `Relay`, in version 6. Before that version T stands whenever its log is the longest. A relay that fails delays the takeover by a second.

## What remains

As a last resort T still wins, with [the limits of TH11](bugs/th11-thin-winner-fences-sound-nodes.md#what-remains).

## Attack

An independent check found no lost write and no stale read. It ran the audit twice with faults aimed at the relay and the claim, and 17 takeovers in which the last writes
had reached only T, and one of the three disks came back sound, old, empty or rotten. It found [one outage](bugs/ta1-wasted-claim.md), which is fixed.
In one audit five waits for a lock gave `EIO` while three of five servers were down. That fits W21, but was not traced.

The first scripts of CR4, CR5 and CR8 demand that T wins, which was their trigger and not their verdict. They pass with that demand reversed and their limits unchanged.
Cases TH11a to TH11d do not judge who wins, since a slow machine may rightly let T do so. `scenarios/thin_elections.rs` does.
