# H3. One read through the library waits 6.9 s for unreachable nodes

## How it showed

A read of over 1 MiB met a takeover, and then a second fault. It took 6.9 s, which breaks promise 5. The same read through the mount took 4.6 s.

## Cause

The library cuts a long read or write into pieces of 1 MiB. The engine took each piece for a whole system call, and gave it a fresh deadline.

## Fix

When a full piece has waited through an outage, the next read or write on the same open file gets only what is left of the 5 s, as through the mount (`engine/src/stalls.rs`).
For a write that holds only if the primary was silent, because a long wait may also be for slow disks, and shortening the next deadline then ended sessions.

A `writev` of over 1 MiB is also cut at the end of each of its buffers, so a piece of it can be short. Its waits can still add up (`known_bug_the_short_pieces_of_a_large_write…`).

## Test

`the_pieces_of_a_large_read_through_the_library_have_five_seconds_together`, among the engine's directed tests. The review's case passes.

## Cost

A separate call that follows such a piece within 750 ms is taken for the next piece, and can fail if a second outage begins just then.

## Attack

A second engineer read the fix, and found nothing. No attack was run.
