# H7b. Beside a frozen daemon, only the first call through the library ends in 5 s

## How it showed

A process's first `stat` failed with `EIO` after 4.6 s. Its second was still waiting after 15 s.

## Cause

The library closes its channel when it gives up on a call. The next call could not get a new channel from the frozen daemon, and so
went to the kernel, which waits without limit.

## Fix

The library remembers the daemon's heartbeat at the moment when it gave up. While that stands still and the daemon lives, each later
call that changes nothing waits 4.6 s for the heartbeat to move, and then fails with `EIO` without having been published.

## Test

`a_second_call_beside_a_frozen_daemon_fails_in_the_end_too` (`library`) fails without the fix. The review's case passes.

## Cost

Those calls fail where they used to wait. What remains is every call that must go through the kernel: a change after the library
has given up (`known_bug_a_write_after_the_library_has_given_up_on_a_frozen_daemon_ends_in_five_seconds`), one that the library does not
serve, a `close` after the library has given up, and the first call on a shard to which the process has no channel yet.

## Attack

The first fix failed changes too. A second engineer showed that such a write got `EIO` with no fence, so that a later `fsync` confirmed
a hole, as in P2. Changes now wait, and `a_write_beside_a_frozen_daemon_does_not_fail_without_a_fence` guards that.
