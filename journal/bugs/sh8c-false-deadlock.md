# SH8c. Threads that share an open file description cause a false `EDEADLK`

The independent test of sharing found this at 1156deb3.

## How it showed

One thread held a byte, and another waited for a second through the same description. The holder of that got `EDEADLK` for the first byte, which was freed 2 s later.

## Cause

The search for deadlocks took the description for a process. The kernel's request does not tell them apart.

## What was tried

We read the waiter's system call, and left the waits of descriptions out of the search, as Linux does. Case SH8c then passed.
But the independent test of fences at 53f08a77 showed that a true deadlock of such locks now lasted, against the manual's promise. A hang is worse than a false error, so we undid that.

## Fix

The route knows which thread took an owner's locks on a file. If another thread waits, and the owner is not known to be a process, the primary leaves that wait out of its search. This needs version 4.
The taker may be waiting for that very thread, which nobody can tell. So after 10 s the wait sends probes, and gets `EDEADLK` if it is still in a cycle.

## Cost

A true deadlock with such a wait lasts 10 s. A cycle that the taker would have ended later than that still gets `EDEADLK`.

The independent test of this fix found the same delay for a process's own lock on the bare mount, and for a single thread after a reload (UF4).
A lock's entry in the recovery table now ends with its thread, where earlier releases do not look, so a reload keeps that.
The delay stays for a process on the bare mount whose threads differ, unless a `close` has shown the node its name as an owner. The request does not say which kind of lock it is.

## Test

Case SH8c, and `a_cycle_that_another_thread_can_end_is_a_deadlock_only_if_it_lasts` in the engine, which also has both kinds of true deadlock.
`a_deadlock_of_single_threads_is_found_at_once_after_a_reload` was the expected failure for UF4.
