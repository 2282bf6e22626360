# `/healthz` gave 503 behind requests that waited for the map

Found by the review of 3d6dfa5, as a flaky test.

## How it showed

`requests_that_wait_for_the_map_hold_up_no_probe` failed once on a heavily loaded machine. The test is right.

## Cause

The admin thread sets a `/locate` request aside after a millisecond, but it did so only if the coordinator's queue was empty. Otherwise it waited for the answer,
so that no user could pile up work. With etcd down that answer takes 400 ms, so thirteen such waits used up the probe's 5 s. We found this by reading, and the log of the
one failure was not kept, so it is the likely cause of that failure rather than a proven one.

## Fix

The admin thread waits only until the coordinator has taken the request. That bounds the queue as before.

## Test

`a_path_that_waits_for_the_map_holds_up_nobody_though_the_coordinator_was_busy` failed before the fix.

## Cost

None.

## Attack

A second review found by reading that the old wait remains if the coordinator's queue is not empty at any of the checks, which come every millisecond for 400 ms.
