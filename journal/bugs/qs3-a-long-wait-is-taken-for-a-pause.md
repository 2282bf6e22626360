# QS3. A call's long wait was taken for a pause of the daemon

Found by an independent check of [waiting in line](../waiting-in-line.md), before any release had it.

## How it showed

150 threads on the primary wrote 60 kB at a time to disks that digest 1 MiB/s. Every 4 s the daemon logged that it had not been running for 1.4 to 3.6 s, although it had.
It added that time to every call's deadline in the shard, whatever the call waited for. The programs from before the change logged no such line.

## Cause

A paced call is answered at most 3 s after its arrival. Calls now queue for longer, so the engine asked for its next turn at a time that had passed. A turn that is over a second late means a pause.

## Fix

No timer can be set to a time that has passed. The 3 s in which a change waits for room on the disks now leave out the time in a queue too.

## Test

The engine's `pacing_a_call_that_has_queued_for_long_is_not_taken_for_a_pause`.

## Cost

None.
