# Imports: never give up a state before the next is whole

> - **Problem.** A copy that was receiving a snapshot was unusable until the end, so one lost disk
>   at the wrong moment could lose the volume.
> - **Options.** Allow one transfer at a time, import under a second set of keys, spool the whole
>   transfer, or store the bytes once and stage only the index rows.
> - **Decision.** Only the rows are staged, and the last chunk switches the copy atomically. The
>   simulator had lost a volume in 1 of 27 seeds aimed at this case.

**Problem.** A copy that is behind, or has a damaged file, imports the difference from another's
snapshot. That used to be applied as it came, so the copy was of no use from the first chunk to the
last, and needed a source to finish. With both replicas in that state, the loss of one disk lost the
volume. A first remedy gathered repairs in memory, and a reader then found two holes in it: a repair
too large to gather, and a crash while one was applied.

Both were real. At c01eda6 a scenario loses the volume in each way. The simulator had never met this
in 200,000 seeds, and could not have: it counts a damaged block as a lost copy, and then takes no disk.
It now also has *misreads*, which cause repairs and lose nothing, and waits for a moment at which two
nodes are importing. That lost the volume in 1 of 27 aimed seeds, and in 1 of 1,000 of the general mix.

## The ways out

Only the last was built. The others were weighed on paper.

| | why not |
| --- | --- |
| Let the primary allow one import at a time | The permission must outlive takeovers and restarts, and it does nothing for the crash. |
| Import into a second set of keys, and switch | What has not changed must be copied, or every read must look in two places. |
| Spool the chunks, and then replay them | Every byte is written twice, and a bad block in the spool stops the replay for good. |
| **Store the bytes once, and spool only the rows** | Chosen. |

A chunk's bytes go straight into segments, as the blobs that they will remain. The changes to rows wait
in *parcels* under keys of their own. The batch that stages the last chunk also sets the digested
position, so the switch is atomic. The parcels are then unpacked, each in the batch that deletes it, and
a restart carries on from where that stopped, without a source. An import that is broken off is thrown
away by the same steps. A block that goes bad while staged fails its checksum later, like any other.

The gathering, its limit, and the source's word about a third copy are gone. A copy that is importing
can now be a source, and can become the primary.

`emberfs bench rejoin`, 1,000,704 blocks, on a quiet machine with 32 cores:

| | 946c333, in place, one run | b010590, staged, three runs |
| --- | --- | --- |
| waking to the first correct answer, ms | 22 | 18, 21, 19 |
| waking to caught up, s | 12.0 | 10.1, 5.7, 12.1 |
| bytes received over bytes changed | 1.01 | 1.01, 1.00, 1.00 |

"Caught up" includes the unpacking. The two columns were not run alternately, so they show only that
staging costs less than the noise.

Since protocol version 2, an import that is broken off is usually [resumed](bugs/i1-import-starts-afresh.md) instead.

## The price is room

For a while the disk holds both states. One that cannot would wait for ever, and hold up the digestion
of every volume. So when space is low, a repair gives up and tries later, and a copy that is behind
*forfeits*: it unpacks as it goes, as all imports used to. That is safe for just this case. The primary's
log has left it behind, so two other copies have all that it has.

It stays safe only if a copy that has forfeited acknowledges nothing until it is whole. Otherwise it
could be the second copy of a record while the third fell behind and forfeited too. Records on top of
half a state cannot bring a volume back, so they should never have counted.

## One bad block must not cost the volume

An export ended at the first damaged extent. So if the last copy that had some block found it bad, no
second copy could ever be made, and the whole volume could commit nothing again. That takes two losses,
a disk and a block, but a rebuild is just when an old bad block comes to light.

Sending damage along always would be simplest, and wrong: the importer may drop a log that holds the
only good copy of those bytes. So a source now says why it refuses. Only when *every* other copy has
said that it lacks something, or has been given up, does the importer ask for a *salvage*. The bad extents
then arrive as bad extents, and give `EIO` on all copies until the file is removed or written again.

## Wrong guesses

- **That a replica could simply stop acknowledging while a repair filled its journal.** Seed 1902 had the
  third copy gone and the source slow, and commits stopped. The code before had the same fault, only
  later, when the journal was quite full. Now the repair gives way.
- **That the primary would hear when a copy had finished unpacking.** That is said once. If it was lost
  on an idle volume, a change of copies hung for good. The primary now asks until it hears "sound".
- **That asking again should back off.** The wait doubled to 1.6 s, to spare a slow link four megabytes.
  But it also held up a piece of eleven bytes, and a source whose disk had just recovered. The importer now
  asks every 100 ms, and the source limits the bytes that it sends again.
