# Damage: never restart empty, and repair by the block

- **Problem.** One flipped bit in each of three indexes erased a volume, and `status` said "healthy".
  One bad byte in each copy of a mailbox, each in another message, made all of it unreadable.
- **Options.** Repair by importing whole files or stores, as before; keep local parity; or fetch only
  the damaged ranges from the other copies.
- **Decision.** A durable mark tells a copy that has lost data from one that has not (R17). Damaged
  ranges are fetched from any copy, and applied at one position (R18).
- **Its number.** With one bad bit in each index, 3,000 of 3,000 messages survive. Before, none did.

## How we knew

An audit flipped bits on stopped nodes. Our own tests had damaged one copy at a time, because the
promise was about one copy, and the simulator refused a second loss until the first was repaired. So
nothing had ever looked at what happens outside the fault model. The answer was the worst one:
recovery heard three empty copies, took the most advanced, and opened an epoch on it.

## R17: telling lost from new

The map's epoch shows that a volume has begun, and "an empty log in a begun volume" was the first
idea. It fails in three ways. A node that started empty soon has a journal with a seal in it. A copy
may have caught up halfway. And a first claim can reach the map just before a power cut, when all
three logs are rightly empty. So the evidence is positive: a copy writes a mark once it has caught
up, and founders write theirs before anyone claims. Whatever lacks the mark may have lost anything.

The mark has to disappear atomically with the damage. Opening a journal used to write a new anchor,
which erased the trace of damage at once, so a second restart forgot it. Now a damaged journal is
copied to a new file with the marks corrected, and renamed.

The mark also says how far the shared area had got. RocksDB opens an older state without complaint
if the end of its manifest is lost, and an idle volume has no record in the journal to show the gap.
A flag for "has had a checkpoint" came first, and missed that.

The price is a case that nobody can decide. A copy that never had the volume looks like one that lost
it. If another disk is lost before that copy has caught up, the volume waits for the operator though
nothing is missing. 3 of the 300 random runs of the replication tests meet this.

## R18 in the journal

Recovery stopped at the first bad entry, so three journals with one bad entry each lost everything
after the latest of them. The idea of the cure comes from "Protocol-Aware Recovery for Consensus-Based
Storage" (FAST 2018): keep an entry's identity apart from its data. Two spare bytes of the header now
hold a checksum of the header alone. A copy with a damaged body still knows where its log ended, can
vote for any log that reaches that far, and is sent what it lacks.

The simulator found three holes in this. Records of two epochs cannot be joined without knowing what
lay between them, so the damaged record's position is kept. And at first only a damaged copy took
records from the others. But the one log that can be completed may be an undamaged one, which has already
digested the record that both others have lost. The worst was that filling one gap truncated the journal
there, so a restart lost the only sound copy of a record beyond the next gap. Such a record is now written
in a way that replaces nothing after it.

We did not add a second array of headers, as TigerBeetle has. It would cost a second page in every
flush. So a damaged header loses the knowledge of where idle volumes ended.

## R18 in the shared area

| option | why not, or why |
| --- | --- |
| Import the damaged file whole, as before | The source must have all of it sound, and the primary must hand over first. That is what failed. |
| Apply a peer's rows at whatever position it has | Rows of two positions do not make a directory. A later patch plus a replay breaks appends, which assume that no bytes are there. |
| Apply them at the same position | Chosen. The asker pauses digestion for about one round trip and one digest delay, and then digests exactly as far as the source had. It works on a primary, while reads and commits go on. |
| Parity beside each index table | It repairs one block and no more, does nothing for segments, and reads every table once more. |

One checksum covered up to 64 KiB, so neighbouring messages that were damaged on different copies
would still have been lost together. There is now one for each 4 KiB. Small reads of large extents also load less.

Imports used to refuse damage until every source had said that it had nothing better. With patches
that rule only kept a volume down while the third node was away, so it is gone, along with all of
the import's repair logic.

### RocksDB

RocksDB cannot drop a bad block. Compaction fails on it for ever, and deleting the table would bring
older rows back. So the index is copied. A scan runs until it fails, seeks ever further until one lands, and
reads backward from there. A read error that has passed costs the restart and nothing else.

We first guessed that a bad block means a narrow range of keys. That holds for a large table. But a
checkpoint on a quiet node makes a table of one or two blocks, whose rows run from the first key of
the node to the last, and a table's own index and footer cover all its keys. A test that flipped a byte
near the end of a table lost the whole store. Such blocks cannot be repaired by range, so the last twelfth of
each table, and at least 256 KiB, has a spare copy. The row that says how far a copy has digested is
stored at both ends of the keys for the same reason. RocksDB's manifest and the journal's label have
spare copies too, since [an attack](checks/attacks.md#attacking-the-rules-for-damage) showed what one bad bit in them cost.

The spare copies of tables were not flushed at first, as if a power cut and damage never came together.
The audit flips a byte in every table *after* a power cut, and most nodes that it struck lost their whole
shared area. The newest tables are the small ones, and their copies were still in the page cache. One bad
block in such a table covers both rows that describe a copy. A test with six tables failed 40 times of 40,
and none once each copy was flushed before it got its name. The manifest's copy is now flushed too.

A table has no copy from when RocksDB adds it until the checkpoint ends, and RocksDB's C interface has no hook
that runs in between. So the manifest's copy is extended only after its tables have been copied, and an index that
cannot be rebuilt is rolled back to that copy. The journal still has the records of a checkpoint that never ended.
If the table came from a compaction, its inputs are gone, and what their spare copies lack counts as lost rows.

## Evidence

The simulator hides most disks, damages journals, blocks and index ranges on every copy at once, and
makes a block unreadable everywhere for a while. It keeps one sound copy of each byte, and then demands
every confirmed write and three identical copies, with no operator. The planted bugs
`RecoverFromLostCopies` and `ForgetLostRows` each make it report a lost write. The simulator loses
index rows directly, so the rebuild of RocksDB is tested on real files, and by `emberfs check`.

## What a million seeds found

Of 1.1 million fresh seeds at 7748951, eight failed because of damage. All eight were the system's fault, and none gave a wrong answer.

| seeds | cause | what we did |
| --- | --- | --- |
| 7169309, 7748330 | A copy that refilled a gap in its journal took a deposed primary's uncommitted records, which displaced its own committed ones. | It stops at the first record that conflicts. |
| 7891000, 8025550 | An import replaced a sound block, still in the importer's log, with the source's damaged one. | The log is digested before the import. |
| 8030076 | A repair waited out a backoff from before the copy had left. | It starts again after an import. |
| 7392631, 7742607, 8008026 | One copy lost rows, and both others fell beyond the log's reach before it was repaired. | Lost ranges have stamps, as the next section says. |

Four more seeds had one call of about 2.5 s, because a primary's shared area hung unnoticed. Handing over after 4 s without a digest fixed them in the
simulator. We left that change out, because a burst can also hold up digestion for seconds, and we had not tried it on real nodes.

## An import must keep the last sound version

One copy lost rows, a second imported from it and inherited the loss, and the two went on committing. The third
had the rows, but by then it had to import too. The source could not say whether those rows had changed, so the
third copy dropped them. About 1 seed in 300,000 did this.

| option | why not, or why |
| --- | --- |
| Refuse a source that has lost rows | The last sound copy has no other source, so it would never catch up. |
| Keep the log until the repair | A loss that nobody can repair would fill the journal, and stop the volume. |
| Keep the importer's rows wherever the source has lost its own | Rows that were removed since would come back. |
| Give each lost range a stamp | Chosen. Extents already have one, which is why damaged blocks did not spread in this way. |

The stamp is the digested index at the time of the loss. A row that is written later speaks for itself, but a removal
leaves no trace, so digests and imports take what they remove out of the range. The list of ranges is written with every
digest, and so has a bound. At the bound, a removal advances its range's stamp instead, which is always safe.
A stamp must never go back. A review found a read of overwritten bytes, where a copy lost rows in the middle of an import and
then inherited an older stamp for the same range.

A digest merges adjacent writes, and gives the extent the latest stamp, so an export can resend a block that has not changed. Exact
stamps would enlarge every row. Instead a damaged block travels with the checksum that it failed, and an importer whose own bytes pass that keeps them.
The importer may have only the start of a block, as when two messages of a mailbox share it. So it lays its bytes over the source's, and
the whole block passes if the damage was in its part. Otherwise nothing proves that its part is current, and it inherits the damage.

The stamp helps only an importer that has digested that far. Some other copy has flushed that far, because the record
was committed, but after a restart it does not know how much of its log is committed. Our first rule trusted a log that
ended in the epoch of the primary's oldest record, and a takeover defeated that. Now the shared area remembers where its
last 16 epochs ended, and each chunk carries the list. An importer that learns of more committed records digests them and
starts again. That costs one chunk, and it replaced the first rule and its exception for a disk that is low on space.

`emberfs-sim --lagging` aims at these cases, and failed in 3 of 5,000 seeds before the change. With every request for
a patch dropped until the faults had ended, it failed in 21 of 2,000. That also found or confirmed three more faults:

- A replica could be replaced while it had the last sound version, and only members repair each other. The replacement
  now waits up to 4 s for the primary to be sound, or for that replica to say that it cannot help, and is then abandoned.
  At first it waited for ever, and a review showed that one lost block then kept a dead or full replica in place. Those are now exempt.
- A new copy could become a member before it had repaired what it had inherited. It now waits, if the primary is sound.
- A copy that restarted while it put an import in place did not notice the loss that it had inherited, until a read met it.

A journal now also remembers a damaged record that *began* an epoch. Without that, a log that had lost the first two
records of an epoch took a deposed primary's record in place of the first, and could no longer be completed.

## A restart must not make a damaged copy seem sound

A replaced copy is erased once all three members are sound. But a member knew of its damaged blocks only in memory, so after
three restarts the old copy was erased, with the last sound version of a block. The same could happen without a restart, if the
block was not among the 1,024 that a copy keeps in memory.

| option | why not, or why |
| --- | --- |
| Erase only after a member has read its whole copy since it started | Every move would read the volume again, or wait days for the scrub. |
| Count an imported damaged block as a range of lost rows | Those are stored already, but they make a primary hand over, and every digest writes them all. |
| Keep a list in the row that describes the copy | The list needs a bound, and whatever it drops is the same fault again. |
| Give each damaged block a row of its own | Chosen. Digests never touch these rows, and no existing row or message changes. |

A new member's import reads every block, so it either stores a sound one, or stores the row in the same batch as the damage. An
inspection also records what it finds, but skips that on a full disk. A copy that starts with such rows counts as damaged until it has read those blocks.

A patch needs both copies at one position, so the old copy must become a learner before it can help ([K2](bugs/k2-replaced-copy-not-asked.md)).

## A move must not make a damaged copy the primary

In the audit of 225b3df, a move that was still pending handed a volume to a node 0.4 s after that node had rebuilt its index, with rows lost.
A primary with lost rows normally hands over again at once. This one had just begun to replace a copy, and so it stayed. For 15 s, reads of those
rows failed with `EIO`, although two copies were sound. A handover now waits for its successor's repair, unless the primary is itself damaged or sick.

A damaged primary now also abandons a replacement, but only for a sound replica ([K29](bugs/k29-damage-blocks-handover.md)).

## A read must not wait behind thousands of repairs

In the same audit, `fsck` found over 5,000 damaged blocks on each of two copies, and a few reads beside it failed with `EIO`. A copy notes at most 1,024 damaged
blocks, and `fsck` kept that table full, so the block that a read needed was not even noted. The primary did not hand over, because we had assumed that blocks are
repaired sooner than a handover is done. It now hands over once its table is full.

We repeated the case on two busy processors: 600 MB of files, one byte in 50,000 inverted on two copies, and 16 readers beside `fsck`.

| four alternating runs | files that gave `EIO`, of 150 | longest read that succeeded, s |
| --- | --- | --- |
| before | 2, 0, 1, 6 | 3.1, 2.7, 3.0, 3.5 |
| after | 0, 0, 0, 0 | 0.10, 0.11, 0.11, 0.14 |

**We took that for the cure, and it is not.** On separate machines, with 64 readers over 17 volumes, reads [still failed](checks/audit.md#what-was-found), some before `fsck` had begun
to fill any table. We have not traced those. The change also cannot help if all three copies are that damaged, and reads then still took up to 3.6 s on one machine.
The causes were found later ([S3 and S4](bugs/s3-reads-wait-for-many-repairs.md)).
