# SH4 and L18. A write returned while a kernel had the old size

Found by the independent test of sharing at 1156deb3 (SH4), and the check of logged appends (L18).

## How it showed

A writer under the library added to a file under a lock on another file. The next holder had the data file open on the bare mount, and its `copy_file_range` returned 0 before the new record. That took no fault. `FIONREAD` and the offset after an append used the same old size.

## Cause

Three shortcuts let a write return before every kernel with a callback had been invalidated: a logged write at an offset, a leased write, and an unstable write under a lock. They left the wait to the next fsync or lock of the same file. Any other way of handing over, such as a lock on another file, passed it.

## Fix

All three are off for a file with a callback. The engine gives no token to log, and a kernel's open stops the logging and waits for what was logged. The primary grants no write lease while another node has a callback or is in its grace period. A lease's holder sends a write to the primary if its own kernel has the file open. The separate table for appends is deleted.

The library's `refresh` stops after 16 tries without saying so. No caller reads its result, and the kernel's size no longer trails a write that has returned, so we left it.

## Test

`a_write_under_a_lock_waits_until_the_kernel_knows_of_it`, `no_write_is_logged_to_a_file_that_the_local_kernel_has_open` and `a_callback_that_began_under_a_write_lease_hears_of_its_own_nodes_library` in the engine's directed tests. On real nodes, `the_kernel_s_offset_counts_a_logged_write_that_has_grown_the_file`, and the cases SH4a and SH4b.

## Cost

A commit and an invalidation for each write through the library while any kernel has the file open. Lazy descriptors keep their log, except those that were open during a reload, since a new daemon assumes a callback on every open file.
