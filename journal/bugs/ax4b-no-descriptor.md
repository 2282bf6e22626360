# AX4b. A short lack of descriptors ended the daemon

An independent check lowered a daemon's limit on descriptors while it digested another node's writes. It panicked when it began a segment, and its processes lost their locks. The store took every error but damage and a full disk for a broken invariant.

A digest or checkpoint that finds no descriptor now waits, as it does for room. A compaction [rests, and is tried again](fd9-a-stalled-index-on-a-full-disk.md).
RocksDB does not resume after a flush that has failed in this way. So a checkpoint first sees whether it can open a file. If a flush fails even so, the daemon restarts in good order once the shortage has passed, as it does after a quota.
We did not have RocksDB forget that error too, because it would not queue the flush again.

The case is AX4b. The restart has no test.

## Attack

An independent check turned the shortage on and off on three nodes for 70 s, under load. Flushes failed and daemons restarted, and all 3,097 confirmed files were kept. Writers can get `ENOSPC` before such a restart.
Case AX4b is as strict as the script that found the bug. The check found two more faults, whose case is LA3.

- A segment that could not be opened counted as damage. Repairs then failed 20,000 reads in 6 s. A read now closes the idle segments and waits for a descriptor, unless the store is stopping.
- A waiting digest released the ballast. Making it again failed, and that counted as done, so the disk had none until a restart. The ballast and the reserve are now tried again after that error.
