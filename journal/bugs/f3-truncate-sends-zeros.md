# F3. During a truncate, `sendfile` gives zeros in place of all that is being cut off

Found by the review of 3d6dfa5, in its part on the promises.

## How it showed

While a truncation waited 3 s for an unreachable node, `sendfile` on the truncating machine returned the old size, with a megabyte of zeros.

## Cause

The truncation was committed, so a read of a page was answered short. The kernel does not lower its size while its own truncation has no reply, and padded the pages.

## Fix

With [the gate](m5-stale-page-cache.md), `sendfile` uses no pages. Without it, only a file that has been mapped is affected. Such an answer is held until 5 ms after the truncation's reply, and the page is then read again. If the node is invalidating the file meanwhile, the read fails with `EAGAIN`, because the
truncation may be waiting for that invalidation, and the invalidation for the page.

We cannot see when the kernel has taken the reply. If the truncating thread gets no processor for 5 ms, zeros are still possible. That belongs to the races of [M5](m5-stale-page-cache.md).

## Test

`sendfile_gives_no_zeros_for_what_a_waiting_truncation_has_cut_off` in `promises`. The review's case passes.

## Cost

Such a `sendfile`, or a fault on a mapping's last page, waits as long as the truncation does. It can fail if another machine changes the file just then.

## Attack

A second review still got zeros from a mapped file, beside a loop of `ftruncate` and `pwrite`. That was before the gate, which ends it.

## Repairs

Found by a review of the takeover fixes: the refusal with `EAGAIN` killed the reader of a private mapping with `SIGBUS`, at a byte that was always in the file. It took only a truncation on its machine and an append on another.

Behind the gate, `sendfile` uses no cached pages, and in a mapping the rest of the last page is zeros in any case. So a read that is short by less than 4 KiB is now answered at once. A longer readahead is still refused, and the kernel then asks for the one page.
The test is `a_fault_on_the_last_page_of_a_file_that_is_being_truncated_is_not_refused`, in the crate `fuse`.

**Still open:** without the gate, or for a caller outside the node's pid namespace, the node cannot be sure that a mapping wants the page, and serving it could make `sendfile` send zeros. That read is still refused, as it is if pages are larger than 4 KiB.
The expected failure is `known_bug_a_fault_on_the_last_page…`. The `sendfile` of a caller outside that namespace can also find a page that a mapping has just had padded, which is one more of its documented races.

## Attack on the repair

A review raced about 8,100 truncations with appends, at seven sizes, beside readers of a mapping, `sendfile` and `splice`. No reader got `SIGBUS`, the mapping equalled `pread` after every round, and none of about 60,000 transfers had zeros. That was all behind the gate.

An independent review made 14,000 private mappings of a file's last page, beside 3,600 truncations on that machine and 3,900 appends on another. No reader got `SIGBUS`, and none of 19,700 calls of `sendfile` and `splice` gave zeros, a short result or an error.
