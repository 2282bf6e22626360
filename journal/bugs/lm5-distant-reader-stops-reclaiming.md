# LM5. One distant reader let deleted mail fill the disks

## How it showed

In an independent check, a node 80 ms away listed one directory of a volume that replaced 1,600 messages a second. The disks filled up with 6 MB of live mail.

## Cause

The primary asks every session whether it has an orphan open. It asked about 64 in each round trip to the farthest session.

## Fix

A round asks about as many orphans as could be reclaimed in the time that the last round took: 64 for each millisecond, and 8,192 at most. That is 32,000 files a second at the greatest allowed distance.
They are still reclaimed 64 at a time, so an `fsync` waits for no more than before.

We did not make a tight disk hurry, as a quota does. That shortens the grace for a caller that has just looked a name up.

## Test

`a_distant_reader_does_not_limit_the_rate_of_reclaiming`, and case LM5.

## Cost

With a backlog and a distant session, a question can have some tens of kilobytes.
