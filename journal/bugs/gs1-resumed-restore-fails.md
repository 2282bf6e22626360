# GS1. A resumed restore failed for its predecessor's loss

Found by a new case, which cuts off the primary in the middle of a restore on its node.

## How it showed

The first attempt failed, as it must. The second failed at once with `EIO` on its directory, after about half of the cuts, and the third succeeded. Nothing was lost.

## Cause

After a lost change to a directory, the first `fsync` of it on that machine fails, even through a new descriptor. Lost creations could always cause that, and early renames made it common.

## Fix

A resumed restore syncs the first directory that it enters in each volume before it changes anything there, and ignores the outcome.

## Test

Case GS1.
