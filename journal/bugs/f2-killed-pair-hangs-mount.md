# F2. The mount hangs for ever if the daemon and the invalidator are killed together

Found by the review of 3d6dfa5, in its part on the promises.

## How it showed

Every call on the mount waited without limit, and the supervisor lived on, so nothing restarted the node.

## Cause

A thread of the killed invalidator was waiting for an answer from the mount. The kernel keeps such a thread, and with it the invalidator's sockets. The supervisor saw no death, and started
a daemon. That daemon waited for the dead invalidator, at a point where nobody was answering the mount.

## Fix

The daemon connects to the invalidator while late calls are still being refused. The refusal frees the thread, the supervisor sees the death, and the node stops as designed. A daemon
whose invalidator has died no longer starts serving without it.

## Test

`a_node_ends_if_its_daemon_is_killed_with_an_invalidator_that_waits_for_it` in `node`. The review's case passes.

## Cost

None.

## Attack

A second review ran the original case and read the change, and found nothing.
