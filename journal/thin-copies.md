# Thin copies: staying writable after a second fault

## The problem

A volume has a copy in each of three sites. While one site is lost, the loss or reboot of any other server stops that server's volumes, until it returns or an operator acts.
On real nodes, with the faults 30 s apart, all nine volumes of the second server stayed down. A rebuild is no help: it takes hours, and the other two sites have no room for a third of the fleet's mail.

## The options

| design | why not |
| --- | --- |
| Five voters | Of 2+2+1, a site and a server can leave two. |
| A stand-in that has only a log | An fsync returns while only one copy can read the write back. A random walk lost a write in its third run. |
| A stand-in that only votes | It is safe, but confirms nothing while a second copy is away. By our guessed rates it leaves 40 of 90 volume-hours of outage a year. |
| An automatic `give-up` | It loses confirmed writes if a disk has gone back. |
| **A thin copy** | Chosen. It leaves about 5 of those hours, and takes tens of minutes to seat. |

## The rules

A and C are full copies, and B is absent. T takes B's seat with a *thin* copy: every row of the index, and only the bytes that were written after the *horizon*. B is the seat's *owner*.
T votes and acknowledges like any member, so the rules for logs, elections and leases do not change.

1. **The horizon** is a position that all three copies have flushed, at the end of a whole write. Each copy remembers the greatest that it has computed or been told, so it outlasts a takeover.
   Any lower one is valid too. One that an unclean election has discarded is forgotten.
2. **No copy gets a seat below the horizon.** A new copy, full or thin, must have flushed as far as the primary's horizon and its no-op record. So what is true of three copies stays true of their successors.
3. **The membership names the thin seat**, with its owner and its horizon. It is lent and returned by today's joint consensus. A volume has at most one, though one thin copy may replace another on the same terms.
4. **The horizon is committed.** A copy whose log holds that position may digest it. Otherwise C could have the records, and still be unable to import from T.
5. **The shared area knows its own horizon**, and stores it atomically with the rows. An extent without its bytes is *absent*: it is never read as a hole, and never taken for damage.
   Only an import that starts from nothing leaves bytes out, so absence never replaces a sound byte.
6. **A thin copy exports only to a copy that has reached its horizon**, or that may do without as much. Asked for a patch of old bytes, it answers that it lacks them.
7. **A copy that lacks more than its seat allows counts for nothing**, and imports everything again. That happens if a full seat gets a disk from a time when its copy was thin.
8. **A thin copy never serves.** If its log is the longest it wins, ships its records and hands over. Every quorum has a full copy.
9. **Nothing is erased while a member is thin.** The change log is kept from the horizon, so the owner returns by catching up.
10. **The owner gets its seat back at once**, as soon as it has caught up. It may do so in the epoch in which it left, and so may T, since acknowledgements from an earlier stay carry lower round numbers.
11. **A site does not confirm alone.** The seat names the full copy that shares T's site. Those two commit without the third only while that one is out of sync.
12. **If only T can lead and the others are below its horizon**, they import from the owner first, and then from T.

The map does not name the thin seat, since its entries have no room for a field in the journal. A copy that learns a membership from the map keeps the seat that it knew, and the next message corrects it.
Safety does not rest on that. A thin seat that is forgotten falls under rule 7, and a full copy in a thin seat only does not serve.

## What is promised

When an fsync returns, two copies can read back each write that it confirms, as today. What T lacks was on three full copies. If the owner's disk is intact, the owner and T together hold everything, even after C is destroyed and A is lost.

There are three limits.

- With B and C both destroyed, old bytes depend on A, as they do today. But today the volume stops, and with T it goes on. If A is lost too, a file's new end outlives its beginning.
- With one site lost and a second cut off, C and T confirm writes in one building. Today nobody would.
- If B's site returns and C's is lost before B has its seat back, A and B have no quorum. Today they have. Rule 10 keeps that window short, and every design that lends a vote has it.

## The model

`testing/model` has two new models. `membership` checks joint consensus under a map that may be restored. `thin` assumes that, and tracks which writes each of five disks can read back, whatever its copy claims.
Disks may be emptied or go back, to a thin state too. It must fail when any of these rules is weakened:

| weakened rule | what it finds | steps |
| --- | --- | --- |
| T leaves out all that its source has (1) | Only one copy can read a confirmed write. | 5 |
| The horizon counts only A and C (1) | C is lost, A and T confirm a write, and no disk but A's bridges the gap after B's end. | 9 |
| A new copy is seated below the horizon (2) | The next thin copy and that one cannot restore the volume. | 10 |
| A second seat is lent (3) | Two thin copies make a quorum. | 11 |
| T exports below its horizon (6) | A copy lacks bytes, and does not know. | 8 |
| A thin disk counts in a full seat (7) | Two members are thin. | 10 |
| T serves (8) | A primary lacks bytes. | 9 |
| T passes for sound (9) | The owner is erased. | 9 |
| Sites are ignored, or not passed on to C's successor (11) | One site confirms alone. | 6, 8 |

We first had another rule, that the horizon must not rise while a member is thin. The model could not fail without it, because rule 2 already makes the owner reach any later horizon before it is seated.
Rules 2, 4 and 7 were missing from the first design.
