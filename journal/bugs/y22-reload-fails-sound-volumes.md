# Y22. A reload beside an unreachable primary fails calls on sound volumes

Found by [the tenth check of the promises](../checks/promise-check-10.md#findings). Part of it is open.

## How it showed

A node was cut off from one volume's primary, and reloaded 0.2 to 3 s later. At a3776512, calls on a sound volume failed in 6 of 9 such reloads.

## Cause

The daemon stopped 4.3 s after the cut, just as the stuck calls had failed. Their wait was still on record, so the next daemon took every call for overdue, and refused all after 250 ms of its start.

## Fix

Since b3924108 a stop waits until such a record has lapsed. No call failed in six reloads, which came 0.02 to 2 s after the cut.

## What is left

A primary can also become unreachable during the stop. The daemon then stays for up to 4.2 s, and takes no new call. Its successor cannot tell which calls have waited that long.
A fix must let a stopping daemon go back to serving, or hand on each thread's wait. We built neither.

## Test

`known_bug_a_call_that_began_late_in_a_restart_has_its_own_deadline` in the engine shows what is left.
