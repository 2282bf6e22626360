# E9. An append is made twice

Found by the review of 3d6dfa5, in its part on the engine.

## How it showed

In the engine's directed rig only. A primary that missed the map's news heard from a peer that a later epoch had been claimed.
The candidate was lost, the primary won the next election, and a file held `once once`.

## Cause

The primary's own route followed the peer's `Moved` before the primary knew that it was deposed. The primary still had its lease,
and made a parked append as an unstable change, which has no entry in the reply cache. The route dropped the reply, because
it was of an older epoch, and sent the call again.

## Fix

A route whose node leads the volume ignores `Moved` from other nodes. It follows a new primary once its own has been deposed.

## Test

`resends::a_change_is_not_made_twice_if_the_route_hears_of_a_new_epoch_before_its_own_primary`, which is the review's case.

## Cost

None.

## Attack

A second review read the fix, and found nothing.
