# J27. A volume forgot its older accepted losses

Found by [the check of limits](../checks/limits.md).

## How it showed

After 17 accepted losses, the volume listed only the last 16. A backup or an absent copy with writes that the first had given up could then pass for part of its history.

## Cause

The list of unclean elections had a bound.

## Fix

It has none now. Each entry takes an operator's `accept-loss`, or a recovery under a give-up.

## Cost

A few bytes of a copy's metadata for each such election, for good. A primary of release 0.4 still shortens the list.

## Test

`an_accepted_loss_is_remembered_however_many_follow`, in the replication tests.
