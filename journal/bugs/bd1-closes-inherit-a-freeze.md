# BD1. Closes were charged for a freeze that had ended

Found by the independent test of the fixes of deadlines.

## How it showed

A pause of the primary gave `EIO` to eight closes, 2.8 s after a short freeze of the daemon.

## Cause

The fix of AL5 let each close pass its wait on to the process's next, even if it had succeeded at once.

## Fix

Only a close that times out does so.

## Cost

None.

## Test

The case BD1, which is `timed`, so `make test` does not run it.
