# LI14. An ignored signal sent a waiter to the back of a lock's queue

Found by the independent test of the clients at 1156deb3.

## How it showed

Two processes waited for a lock, and a child of the first exited. The second got the lock first, in 4 of 4 turns.

## Cause

The library blocks signals during a wait, and the kernel keeps a blocked signal pending even if it is ignored. The library withdrew its wait for any pending signal, and then queued again.

## Fix

`held_signals` skips the signals that are ignored, explicitly or by default. That costs one `sigaction` for each pending signal, every 20 ms of a wait.

## Test

The case LI14.
