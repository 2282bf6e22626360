# O1 closed. A cluster of release 0.2 ran without an id

Found by the review of 3d6dfa5. This is [what remained](o1-old-cluster-destroys-new.md) of it.

## How it showed

In a cluster that 0.2 had founded and 0.3 had finalized, a namesake or anybody with access to etcd could write the map. An old order could remove a new volume.

## Cause

Only [a migration](../migration.md) gives such a cluster an id, a seal key and nonces, and it was optional.

## Fix

Neither the supervisor nor the daemon starts without a `cluster_id`, and `doctor` fails, which refuses the reload. The disks are not touched, so the earlier release still runs on them.
A cluster of `emberfs dev` has a random name, and is exempt. The check of authorities is now made only by the migration, and `first_version = 2` no longer stands in for one.

## Cost

Such a cluster needs one stop of all its nodes to take this release.

## Test

`a_node_on_an_unmigrated_directory_says_what_to_run` now covers version 2. Case O1b has a namesake refused by the node and by its migration, and then migrates the true owner and reads its mail.
The expected failure in the map's `removals` is gone, since no running node can reach its state. The test beside it shows the same order after a migration.
