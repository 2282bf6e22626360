# RL10, Y14r. The node relied on an exit guard that the process did not have

The independent test of the clients at a3776512 suspected RL10. Y14r was a remainder of [SH1](sh1-change-outlives-its-caller.md).

## How it showed

**RL10.** A program under the library looked at a path, wrote through an inherited descriptor while its node was cut off, and became a program without the library. That one's `syncfs` succeeded, and the write was lost with the node.

**Y14r.** The node made changes for a process without a guard, as one with the library of 0.4 usually is. With that library and with 0.3's, a killed process's delayed `unlink` or truncation landed after another machine had checked the file. That happened in four runs of four, and in none after the fix.

## Cause

The node took any channel for proof of a guard. The library opens one only for its own changes, and only in their shard.

## Fix

A word in each process log now says whether there is a guard. The library sets it, and so does the node when it sees one opened. Until then the shard answers a request for a change with `UnknownLockOwner`, and commits the process's changes through the kernel before they return.
Every release of the library knows that answer. The one of 0.4 opens its guard and asks again if the call is on a file, and leaves a call on a path to the kernel.

At first only the node kept that record. Each child, and each process after a reload, then had to open its guard again, at five FUSE requests.

## Cost

A process that writes only through the kernel, as by stdio, waits for a commit at each write, like one without the library.
The library of 0.4 is slower to change names until it has a guard. None of this was measured.

## Test

Case RL10, and `a_process_whose_exit_would_not_wait_for_a_change_cannot_begin_one`. The case failed before the fix.
