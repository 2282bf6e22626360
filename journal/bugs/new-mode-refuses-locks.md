# Beside `fallocate`, another machine's `chmod` made locks fail

Found by an independent review, in an attack on [the fix that brought it](fallocate-keeps-old-attributes.md#attack).

## How it showed

With no fault, one process called `posix_fallocate`, `pwrite` and `fsync` for each record, and a second machine changed the file's mode five times a second.
From 22 to 33% of the locks from the end gave `EIO`. For callers outside the node's pid namespace, so did over half of the locks on a fixed byte.

## Cause

Every missed refresh put the kernel's size in doubt, whatever it was for. The mount's own refresh of a new mode looked like the invalidation for a truncation, and so did the primary's for a `chown`.

## Fix

The kernel needs a lookup only to lower a size, since the invalidator can raise one during an `fallocate`. So a missed refresh now puts the size in doubt unless it is known to be for other attributes alone.

The primary marks such an invalidation by its `end`, which is `Invalidation::NOT_TRUNCATED`. That is one less than a truncation's, and still beyond every byte, so the same pages are dropped and no format changes.
A merge keeps the greater `end`, so it cannot hide a truncation. A primary of 0.2 marks nothing, and the size is then doubted as before. The mount marks its own refreshes of a mode, and those that make up for a missed one.
A doubt that a truncation has raised lasts through those, until the kernel has kept a lookup.

## What remains

If another machine truncates the file, the kernel may really have an old size. A lock from the end then gives `EIO`, even if that size was right. So does any lock on part of the file by a caller that cannot be inspected,
since its request does not say from where it was counted. One `fallocate` since the file was opened is enough, if writes then make the kernel discard every lookup of one refresh.
The same goes for a refresh of the mode that is merged with an invalidation that covers the whole file, such as that of another machine's `fallocate`.
We have not tried to narrow this, since the alternative is a lock on the wrong range. `known_bug_a_lock_on_a_fixed_byte…` shows it.

## Test

`a_missed_refresh_puts_the_size_in_doubt_only_after_a_truncation` in `fuse/src/page_cache/requests.rs` and `a_kernel_is_told_whether_new_attributes_may_include_a_truncation` in the engine's `directed/callbacks.rs` fail without the fix.
The review's script is statistical, so it is not kept. It had 47% of its locks refused without the fix, and none in four runs with it, two of them from the end.

## Cost

None is known.

## Attack

An independent review ran it on four real nodes. One machine truncated, grew, `chown`ed and `chmod`ed three files in random orders. Another locked each from the end, and the first read the lock's range back.
One file had a tight loop of `fallocate`, one had a loop with pauses, and one was mapped and had its bytes compared.

With this build's invalidator no range was wrong and no page was old. That also held when the locker's daemon or the primary was reloaded or killed before, between or after those changes.
With only growth by writes and changes of mode and owner, none of 910 locks beside `fallocate` failed. Before the fix, 415 of 482 did. A takeover or a reload still brings `EIO` beside such a loop, even with no truncation.
The mapped file also showed no old page under a daemon or an invalidator of 0.2.

**With an invalidator of 0.2, a lock can still get the wrong range.** That is the state after an upgrade by reloads, and it was so before this fix too. Beside the loop and another machine's truncations, the true end had two holders in 17 and 24 of 300 rounds, and in 20 and 29 before the fix.
It did not without the loop, or once the node had been restarted. By the review's reading, that invalidator cannot inspect a lock, so the daemon grants it if the file has the last size that the kernel was told, although the kernel has discarded that size.

Callers outside the node's pid namespace and the library were not tried.
