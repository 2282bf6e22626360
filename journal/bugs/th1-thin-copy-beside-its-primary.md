# TH1. One slow disk delayed a volume that another server led

We measured it beside a lost site. The thin copy was in the primary's site, so every commit waited for the third copy, whose flushes took 100 ms.

## Cause

A takeover or a handover leaves a thin copy where it was.

## Fix

If records keep waiting 50 ms for the third copy, for `thin_after_s` and at least 20 s, the primary lends the seat to a node in that copy's site. A commit then takes the faster of two there.
We did not move every thin copy that is beside its primary, since a rolling restart would then make most of them again.

## Cost

Commits stay slow until the new thin copy is seated. A site that is just far away has its thin copies moved too, once, for nothing.

## Test

`a_thin_copy_leaves_its_primarys_site_if_the_copy_elsewhere_stays_slow`. The gain has not been measured on real nodes.
