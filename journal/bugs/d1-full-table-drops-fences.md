# D1. A fence that found the recovery table full was lost in a restart

[The survey of limits](../checks/limits.md) found this by reading.

## How it showed

A node has nearly all the open files that it has room for, and a write through most of them gives `EIO`. Each of those takes a second slot for its fence, which fills the table.
That needs about 250,000 descriptors, or 60,000 with the table of release 0.4. A later loss was fenced only in memory. After a restart of the daemon, its writer's `fsync` succeeded.

## Cause

A quarter of the table is kept for fences, but every open file and every process can need one.

## Fix

A fence can neither wait nor be refused, since its loss has already happened. Reserving a slot at each open would halve the limit on open files, and would not bound the fences of processes.

So the last sixteenth of the table is now kept for entries whose number is bounded. A fence of a process or a handle that finds no other room is covered by its shard's one summary entry (`fencing/overflow.rs`).
The next daemon fences all handles up to the newest such one, and if need be all processes that started before itself.
We first compared the processes' ids, but on a real node those do not rise with time. The entry has an existing form, so no version is needed.

## Cost

A restart with a summary fences each older process once, even if it lost nothing. At first every later restart did so again (case BF2). A process's own fence now shows that it has had that error.
After a rollback, release 0.4 ignores the summary (D1r, open). It still reads the filter, which gives one error for each lost write. Any other entry that it heeds needs a slot for each fence,
and one that it cannot read would keep it from starting. We have tried neither.

## Test

`a_fence_that_finds_the_table_full_outlives_restarts` in the engine, whose first form was the expected failure, and the three tests after it. The timed case BF2 fills the table of a real node.
