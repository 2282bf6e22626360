# NL2. A process that was handed a locked descriptor over a socket was not fenced

The independent test of the clients and connectors found this at 1156deb3.

## How it showed

A dispatcher took a `flock`, and passed the descriptor to a running worker. The node lost the lock. The worker's write and `fsync` succeeded, and the next holder's update was lost.

## Cause

An inspection's finding that a process does not share a lock was kept for as long as the lock lasted. That is right only if descriptors come by `fork` alone.

## Fix

An inspection clears only the changes that had arrived before it began. A process that has been found to share a lock is not inspected for it again, so it is fenced once.

At first we applied that rule only once a lock might be lost. Such a worker's change then had no tag if it was sent while the lock was sure to be held, and a second fault could delay it until the lock had passed on.
We had drawn back because `a_change_that_has_been_sent_is_made_before_the_lock_passes_on` failed. But that test ended its process before the change had been sent, and an unsent change of a dead process may be dropped.

A process that is handed a descriptor whose lock is already lost can still read other files until its next change, which fails (NL2e, open).
The node does not see `SCM_RIGHTS`, so only a look at the reader's descriptors can tell. We built that: while any open file had a lost lock, `submit` marked reads for a new inspection as it does changes,
and `is_in_doubt` turned the direct answers and the processes' caches off. Case NL2e then passed in five runs of five. But one forgotten descriptor slowed every stranger on the node.
These are the means for a `stat` of a path four levels below a volume's top, in a development build on four shared cores, after a crash had cost an idle process its `flock`:

| callers | without the change | with it |
| --- | --- | --- |
| one, under the library | 0.01 ms | 2 ms |
| one, on the bare mount | 2 ms | 6.5 ms |
| one with 3,000 descriptors | 4 ms | 227 ms |
| thirty of those | 12 ms | 6.5 s |

The last breaks the limit of 5 s on a healthy cluster, for as long as any user keeps such a descriptor. So we dropped the change.
Not tried: the library could tell the node when `recvmsg` has brought it a descriptor. That would leave the bug on the bare mount.

## Cost

While a node has a lock of an open file in one volume, each change that is sent to another node for another volume waits for a look at its process's descriptors, for at most 50 ms. Logged writes do not wait.
The independent test of fences at 53f08a77 measured that: with 3,000 descriptors a delivery took 60 to 85 ms in place of 1 (case BF1). So after eight inspections a process's changes carry tags, as if it shared the locks.
That ties the two volumes. If the node is lost while the second volume is down, those locks do not pass on until it returns. At version 2, and for each new lock, the inspection remains.
While a descriptor with a lost lock stays open, every change on that node waits for such a look.

## Test

`a_process_that_is_handed_a_lost_lock_after_its_inspection_is_fenced_once` and `a_late_change_ends_with_a_lock_that_was_handed_over_after_its_processs_inspection` in the engine, and the cases NL2a to NL2d.
