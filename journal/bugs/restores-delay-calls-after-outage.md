# Refreshing the kernel's sizes after an outage made calls on sound nodes fail

Found by [the second check of the promises](../checks/promise-check-2.md), as its findings 2 and 3. It can also cause finding 4.

## How it showed

On a busy machine, one node was cut off for 3.4 s. About 1.1 s after the cut had healed, 28 calls failed on three other nodes, even in volumes that they led, and holders of locks were fenced.
After another takeover a read failed with the cause `lease_expiring`. Some calls took over 5 s.

## Cause

We repeated the cut with temporary logging of what each late call was waiting for. The changes that failed had been committed, and their replies were waiting for the node that had just returned.

A node that has been without a primary for 2.5 s must *restore* the size of each of its open files, by a lookup that the kernel keeps. After a takeover that is every node. The primary also sends
an invalidation for each of those files, and holds the reply to any change of one until the node has acknowledged it. Three things made this slow:

1. Each of those invalidations made a lookup of its own. That started the file's restore at once, although restores that nobody waits for are meant to go eight at a time.
2. A restore began another lookup, on another thread, whenever the last had taken 4 ms, then 8 ms, and so on. That is needed only if a locked page holds the first one up.
3. The kernel keeps only one reply of those that overlap, so these lookups spoiled each other and were repeated.

So a file took about seven lookups, and a slower node made more of them. An invalidation could take over a second. A write on a sound node that had come just after the 3 s of the outage
[counts as having waited through it](../deadlines.md#stalls), so it had only that second left. It timed out with an unknown outcome, which ends its node's session.

The answer to a read also waits for its file's restore, and failed if that took over 0.9 s. So does the answer to a request for attributes, which explains [F10](f10-fgetxattr-in-takeover.md).

## Fix

- Behind the gate, an invalidation of a file that has yet to be restored only raises the size, if the file has no pages and the kernel's size cannot be too great. The restore makes the one lookup later.
  Until then `fstat` and a seek to the end wait, and the gate refuses `copy_file_range`, as they do throughout the outage.
- A restore begins a second lookup beside a slow one only if the file has pages.
- Behind the gate, a read whose restore is late gets its bytes after those 0.9 s, provided that the primary is answering.

We ran one plan of four pauses and two cuts, of about 3 s each but the last, at a load average of 100 to 170 on 32 cores. The second run had only the first two changes.

| | before | after |
| --- | --- | --- |
| lookups on each node | about 8,000 | about 2,400 |
| errors that the documents do not allow | 84 | 0 |
| calls of over 5 s | 11 | 0 |
| longest call, s | 5.81 | 4.86 |

## Test

In the crate `fuse`, `other_machines_wait_for_no_lookup_of_a_file_that_has_yet_to_be_restored`, `a_slow_lookup_is_repeated_only_if_a_page_could_be_holding_it_up` and
`a_read_after_a_takeover_does_not_fail_because_the_size_is_slow_to_restore` each fail without one of the changes.

## Cost

If a file's owner was changed during the outage, its new owner can get `EPERM` from `fchmod` until the file has been restored, and not only until the node is back ([M4](m4-stale-owner.md)).
The second change is in the invalidator, so it applies once the node has been restarted. A node without the gate gets only that one.

**What remains.** A file still needs a lookup before its invalidation is acknowledged if it has shrunk, has pages, is open only for writing, or is beyond the first 64 that the node has open in its volume.
A node that is too starved to make those within a second can still fail other nodes' calls in the same way, and its own `fstat` can fail too.

## Attack

A review cut off or froze a node or its primary 23 times, while another node appended to, truncated, regrew and changed the owners of 28 files that the first had open beside 1,500 to 3,000 others.
About 6,950 calls on the old descriptors, 2,100 of them within 1.5 s of an outage's end, gave no stale size, false end, zeros or misplaced append, also with a starved invalidator or without trust in the clock.
After 200 changes of owner during five cuts, the new owner's `fchmod` worked within 0.8 s of the cut's end, and the former owner's never did.
The runs do not show that any read waited the 0.9 s of the third change, and they were all behind the gate.
