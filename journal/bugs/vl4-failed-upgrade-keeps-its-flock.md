# VL4. Two readers that tried to upgrade a `flock` never got it

The independent test of locks at 270774ff found this.

## How it showed

Two processes had `LOCK_SH`, and each polled with `LOCK_EX | LOCK_NB`. All 40 tries gave `EAGAIN`. On a local disk the second succeeds.

## Cause

Linux drops the old lock before it tries for the new one. We dropped it only while its owner was waiting.

## Fix

When the primary refuses an upgrade, or ends its wait for a signal, the route sends an unlock. That is resent and held back like any other, so the primary needs no change.

## Cost

A program that went on reading after a failed upgrade no longer has its shared lock, as on Linux.

## Test

`the_second_of_two_readers_that_try_to_upgrade_a_flock_succeeds` in the engine.
