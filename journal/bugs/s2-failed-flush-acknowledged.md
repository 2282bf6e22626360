# S2. A record whose flush failed was acknowledged, and lost

Found by the review of 3d6dfa5, in its part on storage.

## How it showed

With `journal_flush = "msync"` and one node down, a flush failed on a replica, whose daemon exited and was started again. The fsync then returned.
When the primary lost its disk and the replica its power, the write was gone. That breaks promise 1.

## Cause

After a failed writeback Linux marks the pages clean. So the new daemon's `fdatasync` succeeded without writing them, and recovery found the record
in the page cache and acknowledged it. The default, `direct`, had the same fault on a file system that refuses `O_DIRECT`.

## Fix

`Mapping::of` flushes the journal's file and then drops it from the page cache, so that recovery reads the disk. The kernel keeps a page that another
program has mapped, so nothing but the daemon may map the journal.

## Test

`a_record_that_is_only_in_the_page_cache_is_not_recovered`, in the journal's `file` tests, changes a loop device's image behind ext4. It failed before the fix.
The review's case, which makes real writes fail, passes.

## Cost

With `msync`, a restart reads the whole journal from the disk, as `direct` always did.

## Attack

A second review ran the case again, and found by reading that the file's lock outlasts a dead daemon's mapping, so no page is left mapped. Segment files do not have the fault: a failed write of one stops the daemon before any durable row points to it, and the next start trims the file.
