# SH8c. Threads that shared an open file description caused a false `EDEADLK`

The independent test of sharing found this at 1156deb3.

## How it showed

One thread held a byte, and another waited for a second through the same description. The holder of that got `EDEADLK` for the first byte, which was freed 2 s later.

## Cause

The search for deadlocks took the description for a process. The kernel's request does not tell them apart.

## Fix

If a waiter already holds a lock, and its owner is not known to be its process, the daemon reads its system call. A wait of a description gets a reserved pid, and both searches pass over it.
A primary of 0.4 still counts it. So does any primary if the thread has not fallen asleep within about 3 ms.

## Cost

A true deadlock of such locks now lasts, as on Linux. `F_GETLK` shows no pid for a lock that was taken in that way.

## Test

Case SH8c, which was an expected failure.
