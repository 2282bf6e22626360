# A lost lock fenced its holder only in the volume of the lock

## How it showed

The promise check paused a node whose process held a lock in one volume and appended to a file in another. The lock
passed to another node, and the old holder's next append succeeded.

## Cause

A fence was for one volume, and a shard knew nothing of another's locks.

## Fix

The shards share a table of who holds locks where, and until when each session is sure to last
(`engine/src/writers/lock_holders.rs`). A change waits while its process has a lock in another volume whose session may
have expired, and fails after 2 s. Once the lock is lost, the process's next change or `fsync` fails in whichever volume
it is made, and the process is fenced there too.

**Not fixed:** a change that was sent, or made under a lease, before the lock's session could expire can still be
applied after the lock has passed on, since two volumes share no order. Reads in other volumes are not refused. And a
process that only inherited the lock is fenced only in the lock's volume.

## Test

`a_lock_holders_change_to_another_volume_waits_for_the_fate_of_its_lock` in the engine's `directed/fences.rs`, and
`a_lock_holder_cannot_write_to_another_volume_once_its_lock_may_have_passed_on` in `promises/leases.rs`.
`known_bug_a_lock_that_is_taken_away_does_not_wait_for_a_change_to_another_volume` shows a change that was sent already, and
`known_bug_a_process_that_inherited_a_lost_lock_is_not_fenced_in_other_volumes` an inherited lock.

## Cost

While a volume is unreachable, the processes that hold locks in it can change no other volume.

## Attack

A second engineer found that a holder's exit let its waiting logged write through, after the lock had passed. The exit
now refuses such a write (`the_logged_write_of_a_holder_that_exits_is_not_made_after_its_lock_has_passed`). By reading,
one refused change in any volume counts as the report for all the others, so a holder that ignores it can go on writing
there.
