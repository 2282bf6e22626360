# FD9. A stalled index on a full disk

`deleting_tiny_files_gives_back_the_space_of_the_index` once hung for 25 minutes, with the digest thread in RocksDB's `DelayWrite`. An independent check then showed it on three disks of 8 GB that another program had filled.
After sixteen slow deletions, removing 900 MB freed nothing, and a reload hung.

**Cause.** A compaction met `ENOSPC`. RocksDB then starts none without room for twice its input, and each checkpoint adds a table to level 0. At that level's limit, writes and flushes wait for the compaction, without an error.
Deleted mail gives its room back only after a write and a flush. Stopping the store joined the waiting thread.

**Fix.** Nothing waits for a compaction that has failed (`stalls.rs`).

- A listener counts the failures for lack of room, and makes RocksDB forget those of compactions. The next attempt then needs room only for its output.
- After a failure, a thread that never writes turns automatic compactions off, which also lifts RocksDB's limits on level 0. It releases the ballast.
- It turns them on after 2 s, or up to a minute while they keep failing, and lends them the reserve. It does neither while another program has taken the ballast's room.
- A writer can still wait for memtables that cannot be flushed. That thread then gives it the reserve in steps, or cancels the wait if the store is stopping.

**Options that we read through and did not build.** With `no_slowdown` and a retry, the wait becomes ours, but the deletions still cannot pass the limit. A ballast for the largest compaction fails once another program takes its room.
Lifting the limits for good would lose the bound on level 0 under a burst.

**Two more faults.** An erasure's compaction counted as done if the next write succeeded, which it does after `ENOSPC`. It now compares the count of failures.
And any compaction filter makes RocksDB rewrite tables that are 30 days old (AT3), so `periodic_compaction_seconds` is now 0. Neither has a test.

**Tests.** `deleting_goes_on_while_a_compaction_has_no_room_and_then_gives_it_some` and `a_store_stops_although_its_checkpoints_are_behind_a_compaction_that_has_no_room`.

**Cost.** One thread. While compactions rest, level 0 grows by a table for each checkpoint, and reads slow down. Each failed attempt fills the disk for about a second.

## Attack

An independent check had another program fill and free three small disks at random, for 100 s on tmpfs and again on ext4. Mail came and went, and daemons were killed or reloaded 25 times.
Compactions rested 26 times. No call hung, and the cluster was healthy within a second of getting its room. After a crash of all nodes, no confirmed file or removal was lost, and `fsck` found the copies equal.
