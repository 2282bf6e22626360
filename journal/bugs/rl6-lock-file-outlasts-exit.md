# RL6. A lock file outlasted its maker's exit

The independent test of the clients at a3776512 found this.

## How it showed

A process made a lock file, exited and was reaped. Its removal through another node then gave `EBUSY` in up to 45 of 300 turns.

## Cause

The node disowned the file only once it had heard of the exit, which a parent can see first.

## Fix

Under the library, the close of the exit guard disowns the file, and waits for that commit. Such an exit takes that much longer.

A process without the library may have no file open, and its exit then sends the node nothing that could be held (RL6b). So before the primary refuses to remove or rename a lock file,
it asks the holder's node, with the message that it has for a closed `flock`. That node first takes note of all exits, and answers only if the file is still held.
A refusal costs a round trip, or 250 ms if the holder is cut off.

A lookup or a create still finds the file for some milliseconds (RL6c, open), as it would for good on a local disk. The same check would end that, but we left it out.
Programs poll a busy lock file, and on the bare mount each create holds its directory. So twenty pollers at 250 ms each would fail other calls there whenever a holder is cut off.

## Test

Cases RL6 and RL6b failed before their fixes, and so did `the_removal_of_a_lock_file_is_not_refused_after_its_holders_exit` in the engine. The test after that is the expected failure for RL6c.
