# E10c again. A lock handed an uncommitted write on to its next holder

## How it showed

A process held a lock in one volume, and wrote to another under the library. The write returned ahead of its commit, the unlock went through, and the node died.
The next holder found the file without the write, although it had been given the lock in good order.

## Cause

In the lock's own volume the unlock is a later record than the write. Volumes share no order, and a release waited only for changes that had not returned.

## Fix

A release now asks each other volume in which its releaser, taker or opener may have such a change. That volume's shard first takes the logged writes, and then waits as a `close` does.
Meanwhile a pending change stands for the wait, so the release is held by the rules that it had already: the unlock returns within a second, and the lock passes on at the call's deadline at the latest.

The node keeps a list of those volumes for each process under the library. We thought of draining every shard at each unlock, which needs no list, but Dovecot unlocks several times for each message.
A volume leaves the list when a release has found nothing of the process there, not even an open file. So a delivery agent does not ask every volume that it has ever served.

## What is left

A write that dies with its machine before its writer has closed, unlocked or exited. The survivors hear the same with or without it. That is now a stated limit.

## Tests

[RD4](rd4-lock-passes-over-doubt.md) later removed that deadline.

`a_lock_does_not_pass_on_before_its_holders_write_to_another_volume_is_committed` and the two after it, in the engine's `directed/commit_at_close.rs`.
