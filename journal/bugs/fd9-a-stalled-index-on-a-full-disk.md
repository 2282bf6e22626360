# FD9. A stalled index on a full disk (open)

`deleting_tiny_files_gives_back_the_space_of_the_index` hung for 25 minutes in one full run. It had passed in the run before, on the same code of the store, and is unchanged.

The stacks showed the digest thread in RocksDB's `DelayWrite`, under `DiskBatch::commit`. One compaction thread was sleeping between attempts, and another was in `SstFileManagerImpl::ClearError`, which waits for free space.
The expiry thread was waiting for one of the store's locks. So we take it that writes were stopped until a compaction, which needed room that only the stopped digest could make. We did not see whether the ballast was still there.

It is not fixed, and has no expected failure, since we cannot provoke it. The fix to try is to write with `no_slowdown`, and to treat a refused write as one that has found no room. A test could bring it about with a low limit on tables in level 0.
