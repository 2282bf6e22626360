# J18. One passing setback delayed a scheduled backup by a minute

Seen now and then in the test of erasures.

## How it showed

The first backups came a minute late, so the test waited twice.

## Cause

The schedule paused for a minute after any refusal. By the code, a primary refuses its own order until it has its lease, as just after a start. We did not catch that refusal in a log.

## Fix

The pause is 4 s, then 16 s, and only then a minute.

## Cost

A backup that keeps failing is tried twice more in its first minute.

## Test

`only_repeated_setbacks_cost_the_whole_pause`. `an_erased_marker_is_nowhere…` waits only once.
