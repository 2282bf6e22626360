# AH3. A volume forgot its accepted loss

Found by the independent test of the fixes for missing disks, give-ups and histories, at 76abf206.

## How it showed

A home was erased, its volume lost all copies, and a new user got that home. After one `give-up --rack` and 32 restarts of the other nodes,
a restore had none of her 40 messages, and exited with 0. That is OP1 again.

## Cause

Accepted losses are stored among the unclean elections, of which a copy kept the last 32. The limit assumed that each takes an operator's command.
Under a give-up that is stored in the map, every recovery is one. Once the loss had left the list, new backups named the volume's first history again.

## Fix

The last 16 accepted losses stay in the list, beside the last 32 entries. All are kept, and not only the last one, since a backup is checked against each.
They do not count toward the 32, which would have shortened the memory that finds a diverged copy. The format is unchanged.

## Cost

A copy's metadata can have 32 more positions.

## What remains

A primary of release 0.4 still trims the list in the old way. A loss can be forgotten once 16 more have been accepted, but the latest, which names the history, never is.

## Test

`an_accepted_loss_is_remembered_after_many_recoveries_under_a_give_up`, among the scenarios of `emberfs-replication`.
