# AL5. A close waited afresh after a restart of its daemon

Found by the independent test of the fixes in the library.

## How it showed

A node was cut off, and its daemon crashed 3 s into a `close`. The call took 7.2 s.

## Cause

The wait for the commit at a close is no call of a route. So the old daemon did not record it for the next, and the next did not charge it for the restart.

## Fix

It is now recorded. A close that arrives within 250 ms of a restart or a freeze is charged for that, but only while its primary is silent. So are the further closes of the same exit.

## Cost

None on a sound volume.

## Test

Case AL5, and the engine's two tests `the_closes_of_an_exit_have_five_seconds_…`.
