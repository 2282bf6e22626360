# A new primary put off a backup that was due for a minute

Found by `a_backup_of_another_cluster_is_not_the_last_good_one`, which timed out once after a daemon had stalled for 1.2 s.

## Cause

A replica orders a backup that is late. A primary with its own schedule answers that it is not due, and the replica pauses for a minute.
The pause still applied once that replica was the primary. If the old primary had not yet given its own order, nobody tried for that minute.

This was traced in the code. The timeout itself was not reproduced.

## Fix

The pause after a replica's order that made no backup binds the node only while it is a replica. The wait after a successful backup holds in both roles.

## Cost

A failing backup can be tried once more after a change of primary.

## Test

`a_new_primary_does_not_sit_out_the_pause_that_it_began_as_a_replica`.
