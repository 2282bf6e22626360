# MF4. In etcd, a cordon could not be lifted

Found by [an attack](../checks/routing-and-cordon.md) on `emberfs node cordon`, before any release had it.

## How it showed

Every `emberfs node uncordon` failed with "node 3's entry in the map has been changed meanwhile". The node stayed cordoned, and the runbook cordons each server for its reboot.

## Cause

A write to etcd keeps the stored entry's unknown fields, for the sake of later releases. It took for unknown any field that the new entry lacked. But `is_cordoned` is left out when it is false,
so that version 4's entries do not change, and so the stored `true` was copied back. The command's test uses the embedded map, which keeps no fields.

## Fix

A field is unknown only if decoding the stored entry and encoding it again drops it. That needs no list of names, and covers later fields of this kind.

Always writing the field would have changed the entries of version 4, which are frozen.

## Test

`the_map_in_etcd_swaps_lists_and_watches` now cordons and uncordons a member. It fails without the fix.
We also repeated two of the attack's runs on real nodes with etcd, where every `uncordon` then worked.
