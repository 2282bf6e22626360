# E17. Each later primary reported a lost lease holder again

Found by the engineer who [made the simulator explain every error](mending-the-checkers.md). The fix of [E10c](bug-e10c-fsync-passes-lost-leased-write.md) had caused it.

## How it showed

In seed 820200596 with `--spaced`, a node was lost together with a volume's primary. After every later takeover or handover, one more `fsync` failed for each file that this node had been the last to change.

## Cause

The metadata entry named the lost session, but not the files whose error had been given.

## Fix

The entry now says for each file whether its error has been given, and which nodes have yet to get theirs (`engine/src/primary/lost_leases.rs`).
It has room for 2,048 files with eight such nodes each. Beyond that, or if the primary dies before it has recorded a report, the next primary gives the error once more. `known_bug_a_lost_holder_of_thousands_of_files…` shows the first case.

## Test

`a_holder_that_was_lost_with_the_primary_fails_no_fsync_after_each_later_handover`, which was an expected failure. The seed passes, and the simulator no longer excuses such an error.

## Cost

The entry's format has changed within the unreleased version 2. It is written again when a further node has had its error.

## Attack

A tester attacked the fix on real nodes, with one run of each case, and found nothing. A lease holder died with a write, and one process was told. The volume was then handed over twice, or its primary's daemon was killed, and three processes on another node still got `EIO`.
After two more handovers, none of the four got a second error. A holder that is lost together with the primary was not followed through later handovers, and the limits of 2,048 files and eight nodes were only read.
