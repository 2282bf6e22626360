# S9c. Damage to the last flush lost a write silently

Found by the review of 3d6dfa5, in its part on storage.

## How it showed

With one node down, a write was fsynced. A second later both other nodes lost power, and that record was damaged in both journals. The file was gone, and `status` said healthy.

## Cause

Recovery takes a bad entry for a torn write unless a later entry shows that it had been flushed. Nothing followed the last flush of an idle journal, however old that was.

## Fix

The flusher appends an empty entry, a *flush marker*, once the journal has been idle for 10 ms. On tmpfs it follows every flush at once. Recovery then reports the damage, and the volume waits for `accept-loss`.

**What is left.** A crash within those 10 ms, or while the journal is too full for a marker. The disk then holds the same bytes as after a write that was torn and never confirmed.
To take those for damage would make ordinary power cuts wait for the operator. To confirm a write only after its marker would take two flushes in a row for every fsync.

We built the first of those, by taking a sound header with a bad body at the end of the journal for damage. The expected failure then passed. But `a_crash_at_any_flush_point…` failed at its first seed, because a plain crash was reported as damage,
and so did `filling_a_gap_with_the_same_record…`. It would also miss damage to the header itself, so we undid it. Since the bytes are the same, no rule for recovery can do better. We have not built the second way, which would close the bug at that cost.

## Test

`damage_to_the_last_flush_of_an_idle_journal_is_reported`, in the journal's `file` tests, on each medium. The review's case passes. `known_bug_damage_to_a_flush_just_before_a_crash_is_reported` shows what is left.

## Cost

Under a light load each flush is followed by another, of one page. An fsync that arrives during that one waits for it, and so can take up to twice as long. A journal with over 100 flushes a second has almost no markers.

## Attack

A second review killed all nodes 0, 11 and 500 ms after an fsync, and changed between 0.2 and this release at each start, on a disk and on tmpfs. Nothing was lost, and no damage was reported.
A crash in the middle of a marker's write was only read.

The cost was measured with one writer and random pauses of 12 ms on average, which is near the worst case. On this disk the mean fsync rose from 1.5 to 1.8 ms, with all other changes included. With 5 ms added to each flush, the median rose from 6.5 to 6.8 ms,
and the 90th percentile from 7.0 to 10.0 ms. A longer delay would make markers rarer, but would widen the time in which a write can be lost silently, so we kept it.
