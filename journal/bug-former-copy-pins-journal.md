# A former member that had lost its shared area filled its journal for good

Found by the developers, in fresh seeds of the random tests of replication.

## How it showed

The developers ran fresh seeds of the random storms. Seed 32322 of `random_faults_jam_no_journals_for_good` failed with "no progress". Over half of one node's journal was still taken 16 s after the last fault, so every volume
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

A tester cut a real primary's power just after 8 MiB of writes, drained it, deleted its shared area and started it again. Its journal was under 1% full within 4 s, in both runs, and the volume's files were right.
By reading, a former primary whose last record was never committed can still be told to keep its copy, and its records then stay in the journal. The second run tried for that, and did not reach it. `known_bug_a_former_primary_with_uncommitted_records…` has since shown it.
