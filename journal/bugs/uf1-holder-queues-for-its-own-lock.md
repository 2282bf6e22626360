# UF1. A holder that locked again during a takeover lost its `flock`

The independent test of the fix for [E19](e19-new-primary-reorders-waiters.md) found this regression, which no release has.

## How it showed

A holder repeated its blocking `flock`, or downgraded it, while the primary changed. A waiter got the lock, and two synced increments gave 1.

## Cause

A new primary queued every blocking request until it had heard of the earlier waits. A queued request of a `flock`'s owner counts as a conversion, which gives the held lock up.

## Fix

An owner that holds a lock on the file is queued only if another's lock is in its way, as at any other time. That costs nothing.

## Test

`a_holder_that_locks_again_during_a_takeover_keeps_its_flock` in the engine.

## Shared locks (UR1)

The independent test of this fix showed the same for a repeated `LOCK_SH`. The restored lock of the next holder stood in its way, since only an exclusive holder could pass that.
Any holder that asks for what it has now passes. The same test covers it, and failed before.
