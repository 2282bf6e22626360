# BK8. Two migrated clusters of one name pruned and erased each other's backups

Found by a reading of the code, and listed among the smaller bugs at 1156deb3.

## How it showed

Both used one repository. A restore then gave 0 of the first cluster's 10 messages, with exit code 0.

## Cause

The backups of a cluster that 0.2 founded [carry only its name](../migration.md).

## Fix

A migrated cluster's first backup claims the name, in `clusters/`, with a conditional write. Another cluster's backups and erasures are refused, and its schedule does not count the first one's backups.

## Cost and limits

One more read for each backup. Two clusters that have not been migrated have no ids, and so are not told apart (O1). Nodes of 0.4 do not look at the claim.

## Test

Case BK8.
