# VL1. A `flock` that an upgrade had lost came back in a takeover

The independent test of locks at 270774ff found this. The fix for [UR1](uf1-holder-queues-for-its-own-lock.md#shared-locks-ur1) had exposed it, and no release has it.

## How it showed

A reader waited to upgrade its `flock` behind a writer, which got the lock as the primary lost its replicas. After the takeover the reader gave up, asked for `LOCK_SH` again, and got it beside the writer's lock.

## Cause

The grant to a named next holder waits for no commit, since the unlocks before it are resent to the next primary. But it also drops the lock of an owner that waits to convert it, and nobody resends that.
The new primary had both locks, and let the reader repeat its own past any other.

## Fix

A grant that may drop such a lock is committed before any reply shows it. And a repetition passes only next holders that have not been resolved, since a primary of 0.4 can still leave both locks.

## Cost

One commit for a grant while another owner waits to upgrade.

## Test

`a_reader_whose_upgrade_has_lost_to_a_writer_does_not_get_its_flock_back_in_a_takeover` in the engine.
