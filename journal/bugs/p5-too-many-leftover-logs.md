# P5. One crash of a busy daemon keeps every later daemon from starting

Found by the review of 3d6dfa5, in its part on the daemon.

## How it showed

A daemon was killed while it had 4,097 process logs. Each later daemon ended with "out of memory", even after the processes had exited.

## Cause

A starting daemon mapped all left-over logs at once, and could guard only 4,096 mappings against truncation.

## Fix

Left-over logs are mapped one at a time, only while they are read ([P1](p1-leftover-log-misread.md)). So their number has no limit.

## Test

`a_daemon_starts_however_many_logs_the_last_one_left` (`library`) leaves 20,000, and fails without the fix. The review's case passes.

## Cost

None.

## Attack

A second review read the fix, and found nothing.
