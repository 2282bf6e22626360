# L15. One user can take all channels, and pin 12 GiB

Found by the review of 3d6dfa5, in its part on the library.

## How it showed

One user connected until the node refused. Another user's `open` under a lazy directory then gave `EIO`. And 200 channels pinned
629 MiB of the daemon's heap.

## Cause

Each shard keeps channels for other users, but the whole node could guard only 4,096 mappings, which one user's share exceeds. And the
buffers for long reads and writes were limited for each channel, but not in sum.

## Fix

The table of guards has room for every log that the shards admit, and the build checks that. Each shard keeps at most 128 MiB in those
buffers, and declines further long reads and writes, which the library then makes through the mount.

## Test

`a_node_can_map_every_log_that_its_shards_admit` (`shm`) and `writes_that_are_begun_and_never_finished_hold_bounded_memory` (`library`)
fail without the fix. The review's case passes.

## Cost

Process logs can now reach the documented 5.7 GiB. A user who fills a shard's buffers makes others' reads over 32 KiB and writes over 64 KiB slower.

## Attack

A second review found, by reading, that the limit does not count a staged write once it has been handed to the engine. A forger can have
eight of those on each channel, until they are answered or time out. That is a burst of memory, and it is not bounded here.
