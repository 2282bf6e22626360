# P4. Stopping a node deletes the evidence of a lost write

Found by the review of 3d6dfa5, in its part on the daemon.

## How it showed

The daemon died with a write still in a process log, and the node was then stopped and started. The process opened its file
again, wrote and called `fsync` with success, and the file had a hole.

## Cause

The supervisor removed the default runtime directory unless the recovery table named a live process. A write that no daemon has
taken is recorded only among the process logs.

## Fix

The directory is also kept while it tells of an unanswered write of a live process.

The new tests found a second way around the fence. When two nodes of one machine were restarted together, their mounts could
swap device numbers, and the library then sent a call on a path to the other node. It now leaves that call to the kernel.

## Test

`a_write_that_is_lost_with_the_daemon_fences_its_process_after_the_node_is_stopped_and_started` (`library`) fails without the
fix. The review's case passes.

## Cost

None. The supervisor is not replaced by a reload, so the fix takes effect when the node is next restarted.

## Attack

A second review ran six writers under the library, which went on after errors, through kills and freezes of the daemon, also with 0.2's supervisor
and library. None of 105 files was wrong.
