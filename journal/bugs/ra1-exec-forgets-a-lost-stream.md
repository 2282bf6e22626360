# RA1. An `exec` forgot a lost stream

## How it showed

An independent check put a line into a stream on a node that was cut off, and called `fclose` and then `execlp` or `daemon`. The status was 0, and the file was empty.

## Cause

Only the check of an exit looked at the note that [CQ1](cq1-stream-is-lost-before-the-exit.md) leaves.

## Fix

`confirm_changes` looks at it, for all its callers. So those calls fail with `EIO`, as they do over any other lost change.

## Test

Case RA1.
