# NL2. A process that was handed a locked descriptor over a socket was not fenced

The independent test of the clients and connectors found this at 1156deb3.

## How it showed

A dispatcher took a `flock`, and passed the descriptor to a running worker. The node lost the lock. The worker's write and `fsync` succeeded, and the next holder's update was lost.

## Cause

An inspection's finding that a process does not share a lock was kept for as long as the lock lasted. That is right only if descriptors come by `fork` alone.

## Fix

Once a lock is lost, or its session may have expired, an inspection clears only the changes that had arrived before it began. A process that has been found to share a lock is not inspected for it again, so it is fenced once.

We first distrusted inspections at all times. Then every change on a node with a `flock` in another volume waited for one. A change whose process died in that wait was dropped,
which `a_change_that_has_been_sent_is_made_before_the_lock_passes_on` showed. We did not pursue that design.

**So two gaps remain.** Such a worker's change has no tag if it is sent while the lock is still sure to be held, and a second fault can delay it until the lock has passed on. And the worker's reads succeed until its first change.
`known_bug_a_handed_lock_does_not_guard…` in the engine shows the first. The second has no test.

## Cost

While a descriptor with a lost lock stays open, every change on that node waits for a look at its process's descriptors.

## Test

`a_process_that_is_handed_a_lost_lock_after_its_inspection_is_fenced_once` in the engine, and the cases NL2a to NL2d.
