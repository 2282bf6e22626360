# Y24. The waits for quick reloads were added up

Found by `reloads_in_quick_succession_fail_no_call`, in a full run of the tests at 430c67ca.

## How it showed

A call got `EIO` in the third of four reloads, although no call had lasted through more than one.

## Cause

A late call may have further steps, so its wait stays on record for 750 ms, and is handed on to the next daemon. A stop waited for the calls that were older than its order, but not for that record. So each daemon inherited the first one's wait.

## Fix

A stop begins only once no wait from before its order is on record.

We first meant to hand on only the waits of threads that may go on. But the daemon cannot see the threads that are queued in the kernel, and every new process would have been charged, so steady mail would have kept the chain alive.

## Cost

A reload or stop that follows a late call begins up to a second later. The node serves meanwhile.

## Test

`the_waits_for_slow_reloads_in_quick_succession_are_not_added_up`. `reloads_in_quick_succession_fail_no_call` is as strict as at 1156deb3 again. The engine's expected failure is gone, since its record is as it should be.
