# Beside a loop of `fallocate`, `access` and locks went by an old mode and size

Found by reviews of the mount, in their attacks on [two](late-reply-takes-size-back.md#beside-fallocate) [earlier](written-file-keeps-old-mode.md) fixes.

## How it showed

With no fault, processes on one bare mount repeated `fallocate` on a file. After another machine's `chmod 600`, `access` there still said that a stranger could read it.
After another machine's fsynced truncation, a lock from `SEEK_END` was placed at the old end, so a second machine could lock the true end.

## Cause

The kernel discards all attributes while an `fallocate` may extend the file. The invalidator's lookup is then put off, and beside such a loop the next one is too.

## Fix

Both calls make a request, so the daemon can refuse them. It now records that a refresh was missed, until the kernel has kept a later one (`fuse/src/page_cache/refreshes.rs`).

- A lock on part of such a file has its caller inspected, as after an outage, and gives `EIO` if it was counted from the end.
- A reply with a mode or owner that the kernel has yet to keep waits for that. If a refresh is still missed after 0.9 s, the call gives `EIO`.
  `stat` and its like do not wait, since they report the reply itself. Nor do `open` and `truncate`, which the primary judges. A lookup waits only for `link`.

A refused lookup also no longer counts as proof that the kernel kept the one before it, which could make the daemon forget a size that the kernel still had.

**What remains.** `FIONREAD` makes no request ([the attempts](late-reply-takes-size-back.md#attempts-to-refuse-fallocate)). An `open` can give a needless `EACCES`, and before `emberfs finalize` it can go by the old mode.
A `link` by a former owner that the node cannot inspect still goes by the old owner. A lock can still use the old size if its caller gets no processor for 500 ms after the kernel has computed its range.

## Test

`access_does_not_go_by_an_old_mode…` and `a_lock_is_not_counted_from_an_old_end…` in `node/owners.rs` both fail without the fix. `a_check_of_permissions_is_refused_until…` in `page_cache/requests.rs` takes the same steps without a kernel.

## Cost

Those errors last while the loop does, and for locks 500 ms longer. Meanwhile a caller that the node cannot inspect also gets `EIO` from `stat` and `open` after a change of mode, and from any lock on part of the file.
With no `fallocate`, the first call that sees a new mode of an open file can take 5 ms longer.

## Attack

An independent review ran it on three real nodes. Beside the loop, another machine grew or shrank the file 240 times in each of two runs, and no lock from the end had a wrong range. Before the fix, 68 of 240 did. Locks worked again once the loop had ended.

Six kinds of writer then ran beside another machine's `chmod` and `chown`, or its truncations and appends. `access`, `stat`, `open` and `link` never failed. Nor did any lock beside `FALLOC_FL_KEEP_SIZE`, in a writer that imitated mdbox.
Two SQLite writers got no error, but that build of SQLite made no `fallocate` call. Dovecot and fsx themselves were not run.

**The fix causes needless errors without such a loop.** One process called `posix_fallocate`, `pwrite` and `fsync` for each record, another called `stat` and took a lock, and a second machine changed the mode five times a second.
From 22 to 33% of the locks from the end gave `EIO`. For callers outside the node's pid namespace, so did 52 to 60% of the locks on a fixed byte. None did before the fix, or with `ftruncate` in place of `posix_fallocate`.
One lookup that meets one `fallocate` puts the size in doubt for 500 ms, even if only the mode has changed. In one run such callers also got the error on a file that had had a single `fallocate`, beside writes and another machine's truncations.

A change of mode [no longer has that effect](new-mode-refuses-locks.md). A truncation still does.

## Why the needless errors stay (M5-fallocate)

The kernel keeps a lookup only if no `fallocate` of the file is under way or ends between the request and the taking of its reply. Holding back replies makes such a gap between [writes](j30-the-mount-guesses-at-its-limits.md), but not here:
an `fallocate` is under way from before its request until after its reply, whether we delay it or refuse it. So nothing that the daemon answers can give the kernel the new size or mode, and without the errors the calls would use the old ones.

### An attempt under the inode's lock

That holds for lookups. But the kernel keeps any reply to a change of attributes, and makes that call between two `fallocate`s, under the inode's lock.
So we had the invalidator follow a refused lookup with a `chown` that changes nothing, which the daemon answered with the file's attributes. No acknowledgement waited for it, so two machines could not wait for each other.

On three real nodes, six processes repeated `fallocate`. Another machine changed the mode, or truncated the file, and then called `fsync`.

| the next call here | without it | with it |
| --- | --- | --- |
| `open` gave a needless `EACCES` | 15 of 15 | 10 of 15 |
| a lock from the end gave `EIO` | 15 of 15 | 13 of 15 |
| the same lock 0.8 s later | 1 of 15 | 0 of 15 |

It failed. The call comes before the invalidator has had its turn, and a lock that arrives just afterwards may still have been counted from the old size. Only a delayed acknowledgement would prevent that, which is [the deadlock](f5-fallocate-stalls-takeover.md).
`access` gave no `EIO` in either run. We did not try to have `open` wait for the refresh, as `access` does.
