# E17. Each later primary reported a lost lease holder again

Found while [making the simulator explain every error](../mending-the-checkers.md). The fix of [E10c](e10c-fsync-passes-lost-leased-write.md) had caused it.

## How it showed

In seed 820200596 with `--spaced`, a node was lost together with a volume's primary. After every later takeover or handover, one more `fsync` failed for each file that this node had been the last to change.

## Cause

The metadata entry named the lost session, but not the files whose error had been given.

## Fix

The entry now says for each file whether its error has been given, and which nodes have yet to get theirs (`engine/src/primary/lost_leases.rs`).
It has room for 2,048 files with eight such nodes each. At first, the next primary gave the error once more for any further file, or if the primary had died before it recorded a report.

Further files whose error has been given are now in up to 64 more entries, which are written when the journal has room to spare. One that is out of date can only cause another error.
And a node that has been told [says so to each new primary](v7-crash-forgets-owed-errors.md) before its next `fsync` of the file. So the error is repeated only if the primary dies within 200 ms of the report and the node has closed the file and restarted since,
or beyond about 260,000 files and untold nodes together.

While making that change, we found by reading that the entry silently left out a file's ninth untold node, and a reported file with untold nodes for which it had no room. After a handover those nodes could miss the loss.
The entry now names such a file's session instead, which makes every file of that session suspect.

## Test

`a_holder_that_was_lost_with_the_primary_fails_no_fsync_after_each_later_handover`, which was an expected failure. The seed passes, and the simulator no longer excuses such an error.
`a_lost_holder_of_thousands_of_files…` tests the further entries, and `a_lost_leased_write_is_reported_once_although…` a report that was not recorded.

## Cost

The entry's format has changed within the unreleased version 2. It is written again when a further node has had its error.

## Attack

A review attacked the fix on real nodes, with one run of each case, and found nothing. A lease holder died with a write, and one process was told. The volume was then handed over twice, or its primary's daemon was killed, and three processes on another node still got `EIO`.
After two more handovers, none of the four got a second error. A holder that is lost together with the primary was not followed through later handovers, and the limits of 2,048 files and eight nodes were only read.

A review lost the last writer of 2,600 files together with the primary, and synced 2,500 of them on another node, each with `EIO`. After two handovers exactly the other 100 failed, and after a further takeover none did. That was one run. The limit of eight untold nodes was only read.

A review closed a file after its loss was reported, cut the primary off at once, and opened the file again. The error was not repeated, in three runs of three.
