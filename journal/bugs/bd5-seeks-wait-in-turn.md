# BD5. Threads that sought the end of one file waited for a frozen daemon in turn

Found by the independent test of [AL4](al4-threads-wait-in-turn.md)'s fix.

## How it showed

Four threads called `lseek` with `SEEK_END` on one lazy descriptor. Each added 4.6 s to the wait of the next.

## Cause

Only reads and writes let go of the offset's lock while they waited for a frozen daemon.

## Fix

`lseek` to the end now does so too, and so does a listing, which had the same mistake. It costs nothing.

## Test

Case BD5, which was an expected failure. No test has threads that list.
