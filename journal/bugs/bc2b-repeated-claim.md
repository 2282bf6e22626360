# BC2b. A repeated claim held up a node's other claims

## How it showed

Case [BC2](bc2-healthy-before-the-listing.md) stops a primary while each reply of etcd takes 800 ms. It failed in 7 of 60 runs of the release programs, with deliveries getting `EIO` after 4 s. The quick build of release 0.5 passed 36 of 36.
We first blamed the gate holder and then the watermark, since both were new. Neither takes part. We do not know what changed the timing.

## Cause

A log of the requests to etcd showed it. The successor claimed the first volume, and asked for the same claim again while that was under way.
A waiting swap becomes a read once its entry is overtaken, but only the watch did that, and the swap's own answer came first. So the repeat was sent, and lost.
A lost swap is followed by a read and a look for a restore, which took four round trips. A node has one batch of swaps under way, so its claim for the second volume waited behind all that, and expired.

## Fix

Every answer from the map now overtakes the waiting swaps, as the watch's news does.

## Test

`a_claim_that_its_own_earlier_sending_has_overtaken_is_not_sent`, which sent two swaps without the fix. Case BC2 is unchanged.

## What remains

A claim that loses to another node's still holds up the next batch in the same way.

With the fix, case BC2 passed 32 runs of 32 on the release programs, and no delivery took over 1.6 s.
