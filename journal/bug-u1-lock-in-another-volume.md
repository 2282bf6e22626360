# U1. A dead lock holder's write replaces the next holder's fsynced one

## How it showed

A process under the library held a lock in one volume, and was killed during a write to another, whose primary it could not reach
for a second. The lock passed on at once. The next holder wrote and fsynced, and then the dead process's write landed on top.

## Cause

An unlock waited only for the calls of its own route.

## Fix

A release waits for the pending changes of all the node's shards. [E3](bug-e3-dead-holder-changes-file.md) has the design, and what remains.

## Test

In the engine's directed tests, `exits::a_lock_outlasts_its_killed_holders_write_to_a_volume_of_another_shard`,
`a_lock_waits_for_a_change_that_was_still_in_its_killed_holders_log` and `a_lock_outlasts_a_change_that_has_timed_out_until_its_session_is_gone`.
On real nodes, the two tests in `exits` of the library's tests. All fail without the fix. The review's case U1 passes.

## Cost

As for E3.

## Attack

See E3.
