# DK7. A snapshot with memory was never noticed

Found by an independent check of the disks at 54397479.

## How it showed

One server was reverted to a snapshot with its memory, while a second was cut off and the third died. The volume served without a confirmed message, and `status` said healthy.

## Cause

The journal was checked only at a daemon's start. The reverted copies still counted as caught up, and their next raise overwrote the higher watermark.

## Fix

[The age is checked](../age-checks.md) in every election and at every raise, which never lowers a position.

## Test

Cases DK7a to DK7c, and `scenarios::ages` in the replication tests, which reverts running nodes.

## Cost

A read of etcd in each election, beside the claim.
