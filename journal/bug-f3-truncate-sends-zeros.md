# F3. During a truncate, `sendfile` gives zeros in place of all that is being cut off

Found by the review of 3d6dfa5, in its part on the promises.

## How it showed

While a truncation waited 3 s for an unreachable node, `sendfile` on the truncating machine returned the old size, with a megabyte of zeros.

## Cause

The truncation was committed, so a read of a page was answered short. The kernel does not lower its size while its own truncation has no reply, and padded the pages.

## Fix

With [the gate](bug-m5-stale-page-cache.md), `sendfile` uses no pages. Without it, only a file that has been mapped is affected. Such an answer is held until 5 ms after the truncation's reply, and the page is then read again. If the node is invalidating the file meanwhile, the read fails with `EAGAIN`, because the
truncation may be waiting for that invalidation, and the invalidation for the page.

We cannot see when the kernel has taken the reply. If the truncating thread gets no processor for 5 ms, zeros are still possible. That belongs to the races of [M5](bug-m5-stale-page-cache.md).

## Test

`sendfile_gives_no_zeros_for_what_a_waiting_truncation_has_cut_off` in `promises`. The review's case passes.

## Cost

Such a `sendfile`, or a fault on a mapping's last page, waits as long as the truncation does. It can fail if another machine changes the file just then.

## Attack

A second engineer still got zeros from a mapped file, beside a loop of `ftruncate` and `pwrite`. That was before the gate, which ends it.
