# Full journals: no deadlock, and no node left waiting

> - **Problem.** Journals that are full of different volumes' uncommitted records could wait for
>   each other for ever.
> - **Options.** Limit uncommitted records for each node or volume, lend out a reserve, or let a
>   replica digest records straight from memory.
> - **Decision.** A replica with a full journal digests from memory, so committing needs no journal
>   space. A test with 32 volumes that used to deadlock now finishes. The other options were
>   rejected on paper.

Two faults were known when a journal ran out of room. Both were reproduced before they were mended.

## Journals that wait for each other

Only a commit frees a record's room, and a commit needs room on a second copy. In the simulator's seed
22482, three journals were full of two volumes' uncommitted records, and none could take the others'.
Giving each volume a quarter of a journal (56c0952) left it possible with four, and a node leads 32.
`scenarios/full.rs` has 32 volumes on three nodes, and on two with the third given up. At dd7c415 they
stay stuck. Those journals are laid down by hand: 400 random seeds with twelve volumes (`--cramped`) did not jam.

Only the last of these was built. The others were weighed on paper.

| | why not |
| --- | --- |
| A bound on a node's undecided records | A node holds those of every primary that it follows, and each may exceed its bound by a megabyte. Then a few dead volumes stop all of a node's others. And after a power cut nobody knows what was committed, so everything is undecided. |
| A share for each volume | It must hold one record of a megabyte. That is 96 MB for a node's copies, and a journal may have 16. |
| A reserve that one volume at a time may borrow | A fault can strike while it is lent. If a primary dies with one volume's records in one replica's reserve, and another's in the other's, those two are stuck as before. Each further reserve needs only one further fault. |
| Let a primary digest what a replica merely holds in memory | It would be digesting what only one disk has. Lose that disk, go on without the records, and bring back a backup of it: the shared area is then silently wrong. |
| **Let a replica use its shared area in place of its journal** | Chosen. |

Every way of sharing out the room has some sequence of faults that uses it up. So deciding must need none.

1. A new primary has its whole log on its disk. Between primaries, a copy drops the undecided records, and
   the pieces of unfinished writes, that found no room. It never acknowledged them, so no commit rests on
   its having them.
2. Its seal and its opening go into the room that a journal keeps from all other records.
3. A replica with no room takes the records into memory, as it always did, and now *digests* them from there.
   The next checkpoint makes them durable, and it acknowledges them then.

So a volume with a primary and one other working copy commits all that it has, whatever the journals
hold. Committed records are digested and released. Every journal therefore drains, but for the volumes
that have no such two copies, and those get a quarter each, which is why that limit stays.

**Why digesting them is safe.** It cannot be undone, and the records are not yet committed. The primary
says how far the commit *would* reach if this replica had flushed, and the replica digests no further, in one
batch that ends in the primary's epoch. A batch is atomic. If it survives a crash it is on two disks, and so
it is committed by R1. If not, nothing has seen it: until the checkpoint the copy does not export, import or
report it as committed. And no rival can win meanwhile, as a quorum has either this copy, which votes with
the records, or the other that has flushed them. The model does not have this step.

That argument had a hole, which the random test found in 1 of 3,000 seeds with jammed journals (1850). The primary
need not hear that the batch is durable. It went on to replace that very replica, and so left a committed record
on one of the new copies only. The new copies must now have all that the primary had *flushed* when the quorums began
to overlap. We also broke five of the rules by hand. Two passed every test, until the oracle checked them directly.

**What it rests on.** The room for seals and openings is 1/256 of the journal. It would take some hundreds
of epochs, all won and none committed, to use up the smallest. And while a live copy is being exchanged for
another with the third dead, a commit needs both of the two, so one of them must have room for one record.

## The node that was not answered

In [the second audit](checks/audit.md#the-earlier-audits) a primary with a crawling disk answered other nodes at once, and one
not at all for 11 s. That run's state was not kept, so we cannot prove what happened in it. But a directed
test gives just that picture at dd7c415, and so does the simulator once it looks for it.

Every call of a node waits for the leased writes that it made before (R2), even a read. Such a write cannot
fail, so with the journal full it was parked, and the node's every call timed out behind it. The others'
reads needed no room. That was our suspicion, and we blamed new calls for taking the room first. They did,
and so did four things that we had not thought of.

| what kept the room from it | now |
| --- | --- |
| Leased writes stopped at the same fill as new changes. So did opening a session, without which a node cannot even read. | Leased and logged writes, and sessions, may use the last 6%. Nobody may log beyond 90%, and leases end at 50%. |
| Other primaries' records could fill the journal to the brim, and keep it there. | Beyond 91%, and but for takeovers, a replica writes only what is still uncommitted after 30 ms. The rest bypasses the journal. |
| Parked calls were sorted by how many leased writes they waited for. So a node got one such write through each time that room was freed, and its other calls came last. | They are tried in order of arrival. |
| A new call took room at once, and a parked one at the next tick, by volume number. | New changes queue. Room is offered in every turn, first to the volume that has waited longest. |
| A change asked for room first, and only then began to recall leases or to fetch. By the time that was done, the room had gone. | It asks last. |

The simulator now fails a run in which only disks are slow, and a call times out although the primary has
made a change that another node asked for a second later, and made it a second before the end.

    cargo run -p emberfs-sim -- 0 --count 300 --crawling

| | seeds that starve a call |
| --- | --- |
| dd7c415 | 18 of 600 |
| abbbe12 | 0 of 3,000 (run just before its last rebase) |

A first form of the check lacked the last condition. It gave 13 of 300 at dd7c415, 16 of 600 with all but the table's
last row, and 1 of 800 with that. It also blamed a call that had been passed only in its last moments, or that had
not yet joined the queue. The check then found three more causes, each in about one seed of a thousand:

- A process's logged writes reach the primary one at a time, and each went to the back. The next now keeps the turn.
- A request for a session was sent again every 100 ms, and never found the room that parked calls had not taken.
  It is now parked too, and goes first.
- An inode that a waiting call had fetched was left to the cache, and had to be fetched again just as its turn came.
  That is mended, but only those seeds test it.

**A wrong guess.** At first a replica simply stopped at 92%. With all three journals equally full, the
primary could then use its reserve and nobody would take the record. Two directed tests failed.

**A wrong answer that it uncovered.** In 3 of the first 300 seeds, a write turned up after another node had
fsynced and read the file without it. A logged write had waited for room until its route gave it up, and
with that the others stopped waiting for it. But it was still parked, since ending its session needed room
as well, and it was made when there was some. A route now closes its session at once, which needs no record.

A disk that digests nothing for longer than a call may wait still fails every change. So it does the calls
of a node whose leased writes exceed the reserve.
