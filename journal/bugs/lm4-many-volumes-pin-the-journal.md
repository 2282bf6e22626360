# LM4. With many volumes, lagging digestion gave small mail `EIO`

## How it showed

An independent check had three nodes lead 32 volumes each, and digest 8 MiB/s. 288 processes delivered 8 KB. In 40 s, 600 to 860 calls failed.

## Cause

Each volume could queue a digest of 8 MiB, so one round of 96 copies covered the whole journal. The journal is a ring, and a checkpoint waits behind the round. So nothing was freed for over 10 s, and parked changes failed.

## Fix

A node's volumes [share one budget](../one-budget-for-the-disk.md) for queued digests.

## Test

`a_journal_with_many_volumes_frees_room_steadily_while_digestion_lags`, and case LM4.

## Cost

While digestion lags, a batch is smaller, so fewer of its changes cancel each other. Each digest takes a lock of the node's twice.
