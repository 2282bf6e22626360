# H1. A reload fails calls at once if another call was slow a second earlier

Found by the review of 3d6dfa5, in its part on the project's history.

## How it showed

A node was without a daemon for half a second, and its calls got `EIO` with "the daemon has been down for more than 3 s".
`an_upgrade_a_rollback_and_finalizing_fail_no_call` failed in one run of five for that reason.

## Cause

A daemon records since when its calls have been late, so that the next daemon can keep them within 5 s (R11). It counted
every unanswered call that came just after a stall as waiting since that stall began, even a call that was a millisecond
old. So an ended stall stayed on record. The supervisor took the record for the time at which the daemon went down, and
found its 3 s already spent.

## Fix

Only a call that is late itself is recorded. The supervisor counts its 3 s from the daemon's exit. It fails calls earlier
only when the recorded call would otherwise pass 4.6 s, and never in the first 250 ms. A daemon that is slow to start follows
the same rule (`restart::time_left`).

## Test

`prompt_calls_do_not_keep_an_ended_stall_on_record_for_the_next_daemon` (engine), and
`a_call_that_was_late_before_the_daemon_ended_leaves_the_next_call_its_own_time` (`node`). Both fail without the fix. The review's case passes.

## Cost

None. A daemon that stays down for long, right after a call has waited over 1.6 s, still fails calls before its 3 s are over.
That is needed for promise 5, since the slow call may be one step of a system call that is still under way.

## Attack

A second review ran 22 reloads under load, also with 0.2's supervisor and with a rollback at every other one. No call failed.
