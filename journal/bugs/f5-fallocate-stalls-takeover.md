# F5. A `fallocate` during a takeover stalls, fails, and fences its neighbours

Found by the review of 3d6dfa5, in its part on the promises.

## How it showed

On a surviving node the call ended 0.5 s after all others. Two such stalls passed its deadline, which ended the node's session and fenced its lock holders.

## Cause

After a takeover the reply waits until its own node has invalidated the file. The kernel discards attributes while an `fallocate` may extend the file, so the invalidator repeated its lookup eleven times.

## Fix

The daemon refuses the invalidator's lookups while such a call is waiting, as it does for a truncation. If it has refused one, it has the file looked up after the reply.

## Test

The unit test `a_lookup_during_an_fallocate_is_refused_and_made_afterwards`. The review's case judges by the clock, and is not reliable on a busy machine.

## Cost

None.

## Attack

A second review ran the original case and read the change, and found nothing.
