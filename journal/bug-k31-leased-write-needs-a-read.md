# K31. A primary whose reads hung failed calls for 2 s

Found by the developers, who listed it among the known issues of 0.2.

## How it showed

The developers of release 0.2 listed it as a known issue. A primary's reads hung while another node had a write lease. Calls failed until a takeover, 5.5 s later.

## Cause

A handover must first commit the writes that were made under leases. If the file's inode had left the primary's cache, such a write waited for the hung disk, and so did the handover.

## Fix

The primary keeps the inode of each file with a write lease in memory until the lease ends.

A logged write can still need a read, and so can a leased write to a file with holes in a volume that is at its quota. The primary then lets its lease expire, as before.
K12 is still open: a shared area that hangs while it is idle is noticed only by the next read. A periodic read that bypasses the caches would find it sooner, and was not built.

## Test

`a_primary_whose_reads_hang_under_a_leased_write_fails_no_call`, which was an expected failure. The same test with a logged write is still one.

## Cost

One inode in memory for each write lease.

## Attack

A tester read the fix, and found no way for a pinned inode to go stale. The audit passed with leases on and one primary's disk hung for 8 s. That run did not force a leased inode out of the cache, so it may not have reached the fix.
