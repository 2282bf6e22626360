# CR7 and FL2. A straggler got volumes back at once, and load kept primaries moving

Found by an independent check of 54397479, and on 24 machines.

## How it showed

A node that had handed over as a straggler led again 5 s after its link recovered. An overloaded fleet made 300 handovers a minute.

## Cause

Each shard kept its own probations, and began one only where the straggler led. The leveler gave it the other shards' volumes. [The other loops](../flapping.md#the-loops) had no damping at all.

## Fix

The node's shards share the probations, and a slow disk earns one too. A shed volume is sheltered, and returns only to its node.

## Test

Case CR7, `a_volume_whose_load_slows_every_primary_moves_once…`, `a_volume_leaves_a_second_slow_disk_only…` and `shed_volumes_move_only_back…`.

## Cost

See [the price](../flapping.md#the-price).
