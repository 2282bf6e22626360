# AX4b. A short lack of descriptors ended the daemon

An independent check lowered a daemon's limit on descriptors while it digested another node's writes. It panicked when it began a segment, and its processes lost their locks. The store took every error but damage and a full disk for a broken invariant.

A digest or checkpoint that finds no descriptor now waits, as it does for room. A compaction [rests, and is tried again](fd9-a-stalled-index-on-a-full-disk.md).
RocksDB does not resume after a flush that has failed in this way. So a checkpoint first sees whether it can open a file. If a flush fails even so, the daemon restarts in good order once the shortage has passed, as it does after a quota.
We did not have RocksDB forget that error too, because it would not queue the flush again.

The case is AX4b. The restart has no test. A read of a segment that cannot be opened during the shortage still counts as damage, and starts a needless repair.
