# SH8c. Threads that share an open file description cause a false `EDEADLK`

The independent test of sharing found this at 1156deb3. It is open.

## How it showed

One thread held a byte, and another waited for a second through the same description. The holder of that got `EDEADLK` for the first byte, which was freed 2 s later.

## Cause

The search for deadlocks took the description for a process. The kernel's request does not tell them apart.

## What was tried

We read the waiter's system call, and left the waits of descriptions out of the search, as Linux does. Case SH8c then passed.
But the independent test of fences at 53f08a77 showed that a true deadlock of such locks now lasted, against the manual's promise. A hang is worse than a false error, so we undid that.

## Test

Case SH8c, as an expected failure.
