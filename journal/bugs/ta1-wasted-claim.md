# TA1. A claim that a cut had wasted was never repeated

An independent check found it on real nodes. A primary died while the full copy could not reach etcd, so the thin copy claimed the epoch for it.
The full copy's packets to the thin one were then lost for 8 s. After that cut the volume stayed down, although the two had a quorum.

## Cause

A copy stands only once for a claim. Its vote requests were all lost, so the thin copy took the claim for unused, and neither claimed again nor stood.

## Fix

A claim counts as unused for two seconds at most. A copy that ignores claims now costs one write to etcd in that time, where it cost one in all.

## Test

`a_thin_copy_claims_again_if_a_cut_has_wasted_its_claim` in the replication crate.
