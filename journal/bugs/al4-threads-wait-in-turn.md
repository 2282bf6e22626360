# AL4. Threads that shared an offset waited for a frozen daemon in turn

Found by the independent test of the fixes in the library.

## How it showed

Four threads read one lazy descriptor while the daemon was frozen under `restart = false`. Each waited 4.6 s, one after another.

## Cause

A call waited for the daemon while it held the offset's lock, and its wait for that lock was not counted.

## Fix

Once the daemon is known to be frozen, a read or write waits out the rest of its own time without the lock. It then takes the lock, and fails at once if the daemon is still frozen.

## Cost

One reading of the clock in each such call.

## Test

Case AL4. All four calls now end after 4.8 s.
