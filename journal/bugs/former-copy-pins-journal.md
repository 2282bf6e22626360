# A former member that had lost its shared area filled its journal for good

Found in fresh seeds of the random tests of replication.

## How it showed

We ran fresh seeds of the random storms. Seed 32322 of `random_faults_jam_no_journals_for_good` failed with "no progress". Over half of one node's journal was still taken 16 s after the last fault, so every volume
with a copy there had its writers slowed. Nothing was lost.

## Cause

The node had been replaced in one volume, and had also lost its shared area. Its records of that volume therefore lay beyond a gap, and its log seemed to be empty. An empty copy has nothing to erase, so the node never asked, and never released them.

## Fix

Such a copy now asks the primary like any former member. It presents its last record as committed, so it is kept if the volume could lack that record.

## Test

`a_former_member_that_has_lost_its_shared_area_frees_its_journal`, in the replication tests. The seed now passes.

## Cost

None.

## Attack

A review cut a real primary's power just after 8 MiB of writes, drained it, deleted its shared area and started it again. Its journal was under 1% full within 4 s, in both runs, and the volume's files were right.
By reading, a former primary whose last record was never committed can still be told to keep its copy, and its records then stay in the journal. The second run tried for that, and did not reach it. A directed test has since shown it.

## A former primary's uncommitted records

Its last record lies beyond its successor's no-op record. The successor took that for a committed record which the volume had lost, and told it to keep its copy.

**The first attempt lost data.** It presented only the checkpoint in the journal as committed. That freed the journal, but it also erased the last copy of committed records after the members' disks had gone back unnoticed.
`a_former_primary_with_no_shared_area_keeps_the_last_copy…` fails with that change.

**The fix** leaves the proof to the primary. If a majority of copies that had caught up elected it, it has every record that was committed in the epoch before its own, whichever disks have gone back.
A copy that has only records beyond a gap now sends the id of their last epoch. If that is the same epoch, the primary knows that the records which it lacks were never committed. Every other copy is judged as before.

The test is `a_former_primary_with_uncommitted_records_and_no_shared_area…`, which was an expected failure. The cost is one more field in a message of version 2.

**What remains.** The proof is not stored, so only the direct successor has it, and only if its election needed no restarted copy. A later primary agrees if its epoch began beyond the copy's last record, but a copy that was told to keep its records
asks again only after a restart. The copy also waits until the volume's log is as long as its own, because an erased copy later imports no shorter snapshot.
`known_bug_a_former_primary_with_uncommitted_records…` shows that in an idle volume. Version 1 has no ids, so nothing changes there.

## A later attack

A second review killed a real primary whose last records were uncommitted, drained it and deleted its shared area: its journal was freed in two runs of two, and the volume's files were right.
In four runs its journal had the last copy of confirmed writes, twice after the members had gone back to older disks (once with two handovers since) and twice after a second copy had lost its data and the first was given up.
It kept its records each time, and nothing was found.
