# K29 and K30. Damage kept a volume from being handed over

Found in development, and listed among the known issues of 0.2.

## How it showed

A primary that had lost rows stayed while it replaced a copy, and reads failed for 15 s although two copies were sound (K29). A node that stopped could choose a damaged successor,
and its volume was then taken over as after a crash (K30).

## Cause

A damaged primary never handed over during a replacement. A node that stopped chose its successor by progress alone, and a sound primary hands over only to a sound replica.

## Fix

A damaged primary drops its learner and hands over, if a member is sound. That member has whatever the learner could have supplied. A node that stops prefers a sound successor, and accepts a damaged one if there is no other.

## Test

`a_heavily_damaged_primary_hands_over_although_it_is_replacing_a_copy` and `a_node_that_stops_hands_over_to_the_sound_replica`, which were expected failures, and `a_node_that_stops_hands_over_even_if_both_replicas_are_damaged`.

## Cost

The replacement or move must be begun again.

## Attack

A second review read the change, and ran 1,500 random storms with moves and with a block damaged on every copy. Nothing was found. It was not tried on real nodes.
