# A full disk made the writeback's backlog negative

An independent check filled a node's disk during a fill-in, and a debug build of the daemon stopped with an overflow in `writeback.rs`. It showed in one run, and nothing was lost.

## Cause

A batch that meets a full disk is cut off, and the next one is written in its place. The writeback may have sent some of the first by then, so its unsent range ended before it began.
A release build does not stop there. By reading, it only loses its pacing until the next sync, which still flushes the whole file.

## Fix

A write moves the start of the unsent range back to its own, if that is earlier. It costs nothing.

## Test

`a_batch_that_is_written_again_after_a_full_disk_is_sent_again`.
