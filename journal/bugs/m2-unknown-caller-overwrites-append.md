# M2. Another machine's call overwrites or cuts off an append that was fsynced

Found by the review of 3d6dfa5, in its part on the mount.

## How it showed

An `RWF_APPEND` by io_uring, by a 32-bit program, or by a caller that the node may not trace overwrote a racing append. A failed asynchronous write
truncated the file to its old size. `RWF_NOAPPEND` appended.

## Cause

Those requests look like a plain write and an `ftruncate`, at the size that the kernel has cached. The daemon inspects the caller to tell them apart, and took a
caller that it did not recognize for a plain one.

## Fix

Only a list of known system calls is trusted. For each open file the daemon remembers the sizes that the kernel may have had since a request last held the inode's lock
(`page_cache/sizes.rs`). An unknown caller's write or truncation at one of them gets the role `OnlyAtEnd`: it is made if that is the true size, and otherwise
gives `EAGAIN`. io_uring is refused ([M1](m1-io-uring-position.md)). A write with `O_APPEND` is inspected for `RWF_NOAPPEND` unless its offset is the kernel's latest size.

What remains: `RWF_NOAPPEND` at exactly the end that the kernel knows still appends, which differs only if another machine appends at that moment, and loses nothing.
At protocol version 1 a primary cannot be asked for the new check. Such a truncation then only compares the size, and does not update the file's times. A write is then protected only on a file with a callback, which
one that the library has opened may lack.

## Test

In `promises/callers.rs`: `a_caller_that_cannot_be_traced_neither_overwrites_a_racing_append_nor_cuts_it_off`, `io_uring_neither_overwrites_a_racing_append_nor_cuts_it_off`
and `rwf_noappend_writes_at_its_offset`. In the engine: `a_call_that_is_only_for_the_end_of_the_file_is_refused_anywhere_else` and `at_version_1_a_truncation_that_is_only_for_the_end_cuts_nothing_off`.
The review's six cases and four controls pass. CI runs its case for 32-bit programs.

## Cost

An unknown caller's racing `RWF_APPEND` gives `EAGAIN`, and beside a steady appender on another machine it rarely succeeds. Its plain write or truncation at a former end of the file can get a needless `EAGAIN`,
and so can its first ones after a restart of the daemon. `OnlyAtEnd` is an addition to version 2.

## Attack

A second review found no way to lose an append, beside 0.2's invalidator too, and before and after finalizing. But a loop device lost a write at a former end of its file, with no race. The writes of the kernel's own threads, and the plain calls of
32-bit x86 programs, are now trusted (`a_loop_device_writes_at_a_former_end_of_its_file`). A node in a pid namespace cannot see those threads, so there the loop device still gets the error. No test makes those 32-bit calls. None shows the remainder at version 1 either, which we found by reading.
