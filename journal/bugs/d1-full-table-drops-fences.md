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
We first compared the processes' ids, but on a real node those do not rise with time.

## Cost

A restart with a summary fences each older process once, even if it lost nothing. At first every later restart did so again (case BF2). A process's own fence now shows that it has had that error.

## After a rollback (D1r)

The summary first had the form of a process's fence, so release 0.4 could read it, and ignored it. Any entry that it heeds needs a slot for each fence, and there are none.
The summary is now a variant that no earlier release can read, at any version. Such a daemon exits, and the node's calls fail until the new release is back.
A summary of descriptors ends once they are closed. One of processes that has outlived a restart lasts until the next boot, and rules a rollback out until then.

## Test

`a_fence_that_finds_the_table_full_outlives_restarts` in the engine, whose first form was the expected failure, and the three tests after it. The timed case BF2 fills the table of a real node, and the timed case D1r then rolls it back.
`only_a_table_with_a_summary_is_refused_after_a_rollback` replaces the expected failure for D1r, which had played release 0.4 by clearing the summary.
