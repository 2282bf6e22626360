# RL6. A lock file outlasted its maker's exit

The independent test of the clients at a3776512 found this.

## How it showed

A process made a lock file, exited and was reaped. Its removal through another node then gave `EBUSY` in up to 45 of 300 turns.

## Cause

The node disowned the file only once it had heard of the exit, which a parent can see first.

## Fix

Under the library, the close of the exit guard disowns the file, and waits for that commit. Such an exit takes that much longer.

A process without the library may have no file open, and its exit then sends the node nothing that could be held (RL6b, open). The primary could ask the holder's node before each refusal, but a lookup would still show the file. That has not been tried.
A whole fix would treat lookups alike: before it shows or defends a held lock file, the primary has the holder's node poll the holder's pidfd. Each poll of a busy lock would then cost a round trip, and wait for a node that is cut off.

## Test

Case RL6 failed before the fix. Case RL6b is an expected failure.
