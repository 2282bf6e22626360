# LI16. A stopped process made a reload fence another process that held a lock

The independent test of the client found this at 1156deb3.

## How it showed

Eighty lock holders under the library were stopped while they opened and polled files. The node was reloaded, and an idle holder's next write gave `EIO`.

## Cause

A shard handed on no session while any lock holder was in the middle of a descriptor's upgrade. That rule dates from before the records of upgrades,
when the next daemon would have taken the upgrade's close for a real one ([K49](k49-reload-fences-lock-holders.md)).

## Fix

Every upgrade now has a record that no other displaces, so the rule is dropped. It stays only at protocol version 2, where the next daemon may be of release 0.3, which cannot read those records.
The finding proposed to fence only the process that is upgrading, but it need not be fenced either.

## Cost

None.

## Test

`a_reload_in_the_middle_of_an_upgrade_drops_no_lock` (`library`), which used to accept a fence, and the case LI16.
