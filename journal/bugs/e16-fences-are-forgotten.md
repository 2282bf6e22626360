# E16. Beyond 32,768 fenced files, an fsync succeeded on a file that had lost a write

Found by the review of 3d6dfa5, in its part on the engine.

## How it showed

With the directed rig's small recovery table, 20 closed files each lost a write. An `fsync` of the oldest succeeded.

## Cause

Fences of closed files could fill a quarter of the table, and beyond that the oldest was dropped. Files whose creation
was itself lost used up that room, since nobody can ever open one to be told. A fence that found no slot at all was
kept only in memory.

## Fix

A fence for which there is no room goes into a Bloom filter, whose blocks are entries of the table
(`engine/src/writers/evicted.rs`). A hit fails one call. A file that was never made keeps its fence only while it is open.

## Test

`an_fsync_fails_for_each_file_that_lost_a_write_however_many_did` in the engine's `directed/fences.rs` is the review's
test. `writers/tests.rs` covers restarts, open files, version 1, and files that were never made.

## Cost

Once a node has evicted fences, a file that lost nothing can fail one `fsync` or write, and one more after each restart
of the daemon. By calculation that is about one file in a hundred after 30,000 evictions in one shard. The filter is
emptied only with the table. In a cluster at version 1 it is kept only in memory.

## Attack

A second review read the fix, and found nothing.
