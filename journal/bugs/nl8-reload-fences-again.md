# NL8. Each reload gave `EIO` to a process that had long since been told of its loss

The independent test of the clients and connectors found this at 1156deb3.

## How it showed

A process lost a lock in one volume, got its error in another, and carried on there. Every later reload failed its next change.

## Cause

Its fence in the lock's volume stayed unreported, and a new daemon extends such a fence to all volumes. That the process had been told was known only in memory.

## Fix

The fence's shard records that, at its next timer and when the daemon stops. A new loss removes the record first. After a crash the record can be missing, which costs one more error.

## Test

Case NL8, which was an expected failure, and `a_restart_repeats_no_error_that_another_volume_has_given…` in the engine.
