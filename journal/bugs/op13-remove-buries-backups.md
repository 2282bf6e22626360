# OP13. `volume remove` in a new cluster buried the old cluster's backups

Found by the independent test of backups at 1156deb3.

## How it showed

The operator of a new cluster removed its empty volumes, and restored `/`. The restore succeeded, with none of the old cluster's 40 messages.

## Cause

`volume remove` takes a last backup of an emptied volume. It ordered that as `backup run` does, which counts as the operator's consent to follow another history.

## Fix

The command applies the schedule's test to the newest backup at that path. If that is of another cluster or volume, or has writes that the volume has lost, it takes no backup, and says so.
A flag in the order would have been shorter, but needs a new protocol version, and a node of release 0.4 would not know it.

A review found a second fault in the same function: it skipped the backup after any error in listing the volume. It now does so only if an earlier command has closed the volume.

## Cost

The command itself must reach the repository and the volume's primary.

## Test

The case OP13. The second fault has no test, since it needs an error that ends between two calls of the command.
