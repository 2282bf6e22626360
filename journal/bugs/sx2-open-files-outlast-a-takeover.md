# SX2. A node with many open files did not recover from a takeover

Found by a study of 44dbb9e9 under crowds. Release 0.4 has it too. [U4a](u4a-many-files-fail-a-takeover.md) had been tested with one volume.

## How it showed

A node held 50,000 to 100,000 idle files open in 32 volumes, and their primary was killed. The replicas took over on time, but that node then made fewer than 10 of 4,000 deliveries, also to other files, and did not recover.

## Cause

Every open file was invalidated and then fetched again, 2,048 at a time, and several periodic scans looked at all of them. The engine's threads were held for seconds, so the callbacks lapsed again, which queued every file once more.

## Fix

The work is bounded, and from version 5 only the files that may have changed are refreshed. [The design](../resuming-callbacks.md) has both parts.

## Test

`resumed_callbacks.rs` in the engine's directed tests counts the invalidations, and the simulator checks what kernels keep. Cases SX2a and SX2b have 262,000 files on the mount and under the library. They judge speed, so they are `timed`.

On 44dbb9e9, SX2a did not end within its 290 s, and we did not look at how far it had got. With 100,000 files its deliveries were 1 to 2 s late half a minute after the takeover, but it passed, so the study's load is harsher than ours.
The study's own case now passes, with its longest delivery at 3.2 s.

One run each, with 400 deliveries a second on six cores of a busy machine, in the dev profile:

| 262,000 files | the longest delivery | the longest in each later second |
| --- | --- | --- |
| with only the bounds, on the mount | 3.7 s | 56 to 141 ms, for the 24 s that we watched |
| with the skipping too, on the mount | 3.3 s | 10 to 41 ms, from 7 s after the takeover |
| the same under the library | 3.2 s | 11 to 31 ms |

## Attack

An independent test held 1,500 idle files on the bare mount through 38 random faults, while four writers changed them. After each fsync it checked the holder's `sendfile` and `FIONREAD`.
In 3,660 checks no `sendfile` was stale, and no file stayed stale. `FIONREAD` was old 190 times, only in rounds in which the holder's node may have been cut off or paused. That is the known bug M12, though we have no count from before the change.
It did not cover guests, mappings, a reload of the holder, `finalize` or `accept-loss`. Cases SX2c to SX2h, which are the author's own, have one history for each.
