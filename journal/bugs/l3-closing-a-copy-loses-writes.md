# L3. Closing a copy of a descriptor discards writes that had returned

Found by the review of 3d6dfa5, in its part on the library.

## How it showed

With no fault, threads wrote to a real descriptor while another thread closed a `dup` of it. The writes succeeded, the file lacked some of them,
`fsync` gave `EIO`, and the process was fenced. The review's cases are L3 and, with more threads, L3v.

## Cause

Closing any copy of a real descriptor closes its id at the node, which then takes a write that is logged under that id for lost. So the node must
first revoke the process's permission to log. That failed in three ways.

1. The node revoked only if the id had a permission already. A first write that was still in flight got one after the close.
2. Threads that registered the descriptor at the same time had different ids, but the library kept one permission for the descriptor. One thread
   could log under a closed id with the fresh permission of another.
3. A new registration removed the closed id at once, although writes that were logged before the close might not have been taken yet.

## Fix

1. A write that ends on a closed id revokes its own permission.
2. The library keeps the file and the id with each permission, changes them all together, and uses the permission for no other id.
3. A closed id stays until the logs have been taken up to where they ended at the close.

A process that still has 0.2's library keeps the second race until it is restarted.

## Test

`closing_copies_of_a_descriptor_loses_no_write_of_the_threads_that_use_it`, in `crates/cli/tests/library/descriptors.rs`. L3 and L3v pass.

## Cost

None.

## Attack

A second review ran three writers beside `fclose` of a copy, `dup2` over a copy and from one, `system`, and `syscall(SYS_close)`. Nothing was lost.
