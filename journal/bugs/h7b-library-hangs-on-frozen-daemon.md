# H7b. Beside a frozen daemon, only the first call through the library ends in 5 s

Found by the review of 3d6dfa5, in its part on the project's history.

## How it showed

A process's first `stat` failed with `EIO` after 4.6 s. Its second was still waiting after 15 s.

## Cause

The library closes its channel when it gives up on a call. The next call could not get a new channel from the frozen daemon, and so
went to the kernel, which waits without limit.

## Fix

The library remembers the daemon's heartbeat at the moment when it gave up. While that stands still and the daemon lives, each later
call that changes nothing waits 4.6 s for the heartbeat to move, and then fails with `EIO` without having been published.

A change may fail only if its process is fenced, and only a record in the log can tell the daemon of that. So a call that changes nothing no longer closes the log when it
gives up. It retires its slot instead. The next change is published as usual, and closes the log when it gives up in turn, which fences the process in that volume.
Further changes to open files of that volume can then fail unpublished.

## Test

`a_second_call_beside_a_frozen_daemon_fails_in_the_end_too` (`library`) fails without the fix. So does `writes_after_the_library_has_given_up_on_a_frozen_daemon_fail_and_fence`. The review's case passes.

## Cost

Those calls fail where they used to wait. What remains is every call that must go through the kernel: one that the library does not serve
(`known_bug_a_call_that_is_left_to_the_kernel…`), a write of over 64 KiB, the first call on a shard, and any other change once the log is closed. Only a daemon, or the end of
one, can answer the kernel, so ending those would take a supervisor that kills a frozen daemon.

## Attack

The first fix failed changes too. A second review showed that such a write got `EIO` with no fence, so that a later `fsync` confirmed
a hole, as in P2. A change now fails only with a fence, and `a_write_beside_a_frozen_daemon_does_not_fail_without_a_fence` guards that.
The retiring of slots has not been attacked yet.

The present fix was only read. Nothing was found.

## An attempt at the calls that are left

The library cannot end a call that the kernel has sent to a frozen daemon. It could refuse some beforehand, but only after an earlier call had given up, and never a change, since no daemon would learn to fence that process.

So we tried the other way by hand, with a script in the part of a supervisor that kills a frozen daemon and starts another. Each row is one run, in which a `chdir` and a write began as the daemon was stopped.

| after the freeze | result |
| --- | --- |
| killed at 3.5 s | Both calls succeeded, after 3.9 s in all. |
| killed at 2 s, while the process held a lock | The process was fenced. |
| resumed at 2 s, likewise | Both calls succeeded. |

A watchdog can therefore bound these calls, if it acts between the end of the lease and about 4 s. **We did not build it.** The supervisor would need a heartbeat from each engine thread, and would also kill daemons that are only short of a processor,
just when a restart is slowest. A daemon that hangs in the kernel, on a disk, would not die of it. That is a new mechanism with faults of its own, against a wait that loses no data and delays no other machine beyond the lease.
