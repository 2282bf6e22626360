# U1. A dead lock holder's write replaces the next holder's fsynced one

Found by the review of 3d6dfa5, in its part on what had not been checked.

## How it showed

A process under the library held a lock in one volume, and was killed during a write to another, whose primary it could not reach
for a second. The lock passed on at once. The next holder wrote and fsynced, and then the dead process's write landed on top.

The same happened if the lock was taken away, because its node was cut off or its daemon restarted, while a change was on its way.

## Cause

An unlock waited only for the calls of its own route, and the end of a session waited for nothing.

## Fix

A release waits for the pending changes of all the node's shards. [E3](e3-dead-holder-changes-file.md) has the design.

A lock that is taken away has no release. So a change that may rely on a lock in another volume has a *guard* (`engine/src/writers/guards.rs`): it carries the time until which
the lock's session is sure to last. Its primary makes it only before then, and every resend extends the time. Each renewal brings a reading of the primary's clock, by which
the route converts that time. The clocks need not agree, and the conversion errs early.

Nobody knows in advance who has inherited a `flock`. So while the node has such a lock, every change to another volume is guarded. If the guard runs out, the
process is inspected, and the guard is lifted if it does not share the lock.

A node can also end its session early, by replacing it after a timeout or a restart. It now waits with that until the guarded changes are answered, are past their
deadlines, or have been abandoned with their own session. Abandoning a session keeps its locks, so two volumes never wait for each other.

## Test

In the engine's directed tests, `exits::a_lock_outlasts_its_killed_holders_write_to_a_volume_of_another_shard`,
`a_lock_waits_for_a_change_that_was_still_in_its_killed_holders_log` and `a_lock_outlasts_a_change_that_has_timed_out_until_its_session_is_gone`.
On real nodes, the two tests in `exits` of the library's tests. All fail without the fix. The review's case U1 passes.

For a lock that is taken away: `exits::a_change_to_another_volume_is_not_made_after_its_lock_has_been_taken_away`, the three tests that follow it, and
`a_restarted_daemon_passes_no_lock_on_while_a_change_under_it_may_be_on_its_way` in `writers/tests.rs`.

## Cost

As for E3. Guards need version 2, which has four new messages for them, and an entry in the recovery table. [C5](c5-paused-clock.md) says how a guard holds if a clock stops in a pause.

A guarded change takes a node-wide mutex three more times, which was not measured. After a crash during such a change, the node's new sessions take one more round trip, or up to
3 s if that change's primary cannot be reached. A change whose lock is lost gets its `EIO` after 3.65 s.

## Attack

See E3 for releases. A second review killed a holder's daemon on real nodes while its write to another volume was parked behind a lease. In four runs the file never changed under the next holder.
The lock passed after under a second, or after 3.2 s when the node was also cut off from the file's primary. Other processes of that node waited as long, in any volume, and had no error.
