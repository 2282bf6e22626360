# A clock that is ahead makes a new volume look removed to a restore

Found by a tester of the operator's tools.

## How it showed

A tester of the operator's tools found it by reading, and the test below reproduces it. The root volume was backed up by a node whose clock was ahead. A volume was then made and backed up, with an earlier date.
A restore left it out as removed, and succeeded.

## Cause

A restore takes a volume for removed if a later backup of a volume above lacks it. The dates that it compares come from different nodes' clocks.

## Fix

A volume's first backup is now dated after every backup above it that exists or is running, as each backup already is after its parent. Its later backups follow from that.

The order can still be wrong if a node stalls between taking a snapshot and writing that backup's lock, for as long as it takes to make and back up a volume. The next backup of the volume above mends that. `known_bug_a_stalled_backup…` shows this case.

## Test

`a_clock_that_is_ahead_does_not_make_a_new_volume_look_removed`.

## Cost

Each backup reads its parent's manifest once more. A first backup's date can be late by the other node's skew, which is at most 15 minutes.

## Attack

A second tester read the fix, and saw no fault in it. The tester ran nothing against it.
