# A lost lock fenced its holder only in the volume of the lock

Found by [the first check of the promises](../checks/promise-check-1.md).

## How it showed

The promise check paused a node whose process held a lock in one volume and appended to a file in another. The lock
passed to another node, and the old holder's next append succeeded.

## Cause

A fence was for one volume, and a shard knew nothing of another's locks.

## Fix

The shards share a table of who holds locks where, and until when each session is sure to last
(`engine/src/writers/lock_holders.rs`). A call waits while its process has a lock in another volume whose session may
have expired, and fails after 2 s. A read whose reply comes at such a time is made again. Once the lock is lost, the process is fenced
in every volume: the descriptors that it had open fail for good, and so does its next call until it has had a change refused.

The table also has the locks that other processes may have inherited, so that an heir is treated like the taker in every volume.
[U1](u1-lock-in-another-volume.md) says what stops a change that has been sent already.

## Test

`a_lock_holders_change_to_another_volume_waits_for_the_fate_of_its_lock` in the engine's `directed/fences.rs`, and
`a_lock_holder_cannot_write_to_another_volume_once_its_lock_may_have_passed_on` in `promises/leases.rs`.
The same file has `a_process_that_inherited_a_lost_lock_is_fenced_in_other_volumes`, `an_error_in_one_volume_does_not_use_up_the_fence_of_a_lost_lock_in_the_others`
and `a_read_in_another_volume_shows_nothing_that_was_written_after_its_lock_had_passed`.

## Cost

While a volume is unreachable, the processes that hold locks in it can use no other volume. If a `flock` is held there, every other process of the node is inspected once.
Each call takes a node-wide mutex a few times, which was not measured. At version 1, a restart forgets which descriptors in other volumes were fenced.

## Attack

A second review found that a holder's exit let its waiting logged write through, after the lock had passed. The exit
now refuses such a write (`the_logged_write_of_a_holder_that_exits_is_not_made_after_its_lock_has_passed`). They also found that
one refused change in any volume counted as the report for all the others.

Another review had six holders and three other processes write to one directory of a second volume, on real nodes. A takeover of either volume, and a cut of 2.2 s, failed no call and fenced nobody.
A cut of 9 s from the locks' primary failed the *other* processes' creates on the bare mount, because each holder in turn kept the directory locked in the kernel for its 2 s. Now only the first waits
(`lock_holders_on_the_mount_wait_only_once_for_a_volume_that_stays_unreachable`), and in two more runs the others had no error.
