# TH12. Busy nodes starved their new copies

## How it showed

A fleet at its peak seated its thin copies at a third of `rebuild_floor_mb`, so a second fault stopped volumes. An independent check showed the same on four nodes (LM2).

## Cause

Every chunk passed through the digest thread's one queue, on the exporter and again on the importer. An export reads one chunk at a time, so it got one for each round of all the node's digests.
Its chunks then shrank with its rate.

## Fix

Repairs have [a queue of their own, and half of that thread's time](../one-budget-for-the-disk.md).

## Test

The tests of `turns.rs`, and cases TH12 and LM2. No fleet has been measured since.

## Cost

While a transfer runs at its floor on a node that is behind, mail's digestion has as little as half of the thread.
