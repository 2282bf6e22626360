# F10. A takeover once failed an `fgetxattr` under the library

Found by [the first check of the promises](../checks/promise-check-1.md).

**It has since been reproduced on a very busy machine, and [what made the correction late](restores-delay-calls-after-outage.md) has been fixed.** The rest of this page is from before that.

## How it showed

A review saw it once, in [the first check of the promises](../checks/promise-check-1.md), in the plan `f-map`. On a sound node the call gave `EIO` after 4 s, with the cause `lease_expiring`.

## The likely cause

The library leaves that call to the kernel, which first asks for the file's attributes. After a takeover the daemon holds such an answer until the invalidator has corrected the kernel's size, and fails it 0.9 s
after the lease has ended (`must_wait`, in `page_cache/requests.rs`). That fits the 4 s. So the correction was late. Two causes of that have been fixed since: the poisoning in every takeover ([M5](m5-stale-page-cache.md)),
and the flood of invalidations after one ([U4a](u4a-many-files-fail-a-takeover.md)). We could not show that it was either.

## What we tried

- Eight processes under the library each kept 200 files open, and called `fgetxattr` on new lazy descriptors of them while the primary was killed 12 times. We ran that as a guest, with a trusted clock, without the gate, and on 0.2.
  No call failed in any of the 48 takeovers, and the longest took 3.02 s. Since 0.2 passed too, this load does not reach the fault.
- We ran `f-map` once more, at 100 fsyncs a second on three cores of a busy machine. Its judge found no needless error. The only `lease_expiring` was on a node that had just woken from a pause of 38 s.
  That run did have two calls of over 5 s, which were not traced: an `open` of 5.06 s on the mount, and a `rename` of 6.00 s under the library.

We did not lengthen the wait. The daemon does not know there how long the call has waited already, so it could pass 5 s.
