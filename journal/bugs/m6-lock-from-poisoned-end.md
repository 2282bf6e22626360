# M6. Two machines hold the same exclusive lock after an ordinary takeover

Found by the review of 3d6dfa5, in its part on the mount.

## How it showed

A lock that was counted from `SEEK_END` in the last second of a takeover was granted, and another node was then granted the same range.

## Cause

The kernel counts the range from its cached size, which was poisoned. The daemon looked for that size only in writes and truncations.

## Fix

With [the gate](m5-stale-page-cache.md) the file keeps its old size. A lock on part of it that begins after the deadline first waits for the true size. If the kernel may have had
another, the invalidator reads `l_whence` from the caller's memory, and the call fails with `EIO` only if it was counted from the end.

Without the gate, a lock, an unlock or a test of a lock that starts within 2^48 bytes of the poisoned size fails with `EIO`.

## Test

`after_an_outage_a_lock_fails_only_if_it_was_counted_from_an_old_end` and `a_lock_is_not_counted_from_the_end_of_a_poisoned_file` in `promises`. The review's case passes.

## Cost

With the gate, a lock takes one more round trip just after an outage or a restart. Without it, such a call fails, and does not wait for the takeover. Nobody is fenced, but a `fail_stop` program is killed.

## Attack

A second review got two holders again, on a file that [H2](h2-append-fails-in-takeover.md)'s fix spares from poisoning. A request does not say that its range was counted from the end. So when such a file's lease is running out,
the daemon asks for the true size before any lock on part of it, and gives `EIO` unless that is the kernel's size
(`a_lock_is_not_counted_from_the_old_end_of_a_file_that_is_open_for_appending`). A lock that was counted from the start can get that error needlessly.
