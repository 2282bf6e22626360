# K31. A primary whose reads hung failed calls for 2 s

Found in development, and listed among the known issues of 0.2.

## How it showed

Release 0.2 listed it as a known issue. A primary's reads hung while another node had a write lease. Calls failed until a takeover, 5.5 s later.

## Cause

A handover must first commit the writes that were made under leases. If the file's inode had left the primary's cache, such a write waited for the hung disk, and so did the handover.

## Fix

The primary keeps the inode of each file with a write lease in memory until the lease ends. Logged writes had the same fault, and were fixed later in the same way: the inode stays in memory from the
moment that a process is allowed to log writes to the file, until that is stopped or the file is closed, and its logged writes have been applied.

Either kind of write still needs a read if its file has holes and its volume is at its quota, which must have happened after the lease or the permit was given. The primary then lets its lease expire, as before.
K12 is still open: a shared area that hangs while it is idle is noticed only by the next read. [Its page](k12-idle-disk-hangs.md) has the attempt.

## Test

`a_primary_whose_reads_hang_under_a_leased_write_fails_no_call`, and the same test with a logged write. Both were expected failures. `known_bug_a_primary_whose_reads_hang_under_a_leased_write_at_its_quota…` shows what remains.

## Cost

One inode in memory for each write lease, and for each open file whose writes may be logged. Speed was not measured.

## Attack

A review read the fix, and found no way for a pinned inode to go stale. The audit passed with leases on and one primary's disk hung for 8 s. That run did not force a leased inode out of the cache, so it may not have reached the fix.

A review attacked the fix for logged writes by appending through the library to 12 files that stayed open, while three nodes changed their sizes, modes, owners and links, and 70,000 new files pressed on the primary's cache.
In one run of 4,362 steps with 10 handovers, no attribute was stale and all contents were right. The hung disk itself was not tried, and the run did not count how many writes were logged.
