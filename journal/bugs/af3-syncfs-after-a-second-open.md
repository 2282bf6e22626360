# AF3. `syncfs` through an old descriptor misses a loss after a second `open`

The independent test of fences at 76abf206 found this remainder of [LI5](li5-loss-is-reported-once.md). It is open, and case AF3 shows it.

## How it showed

A manager had a directory open when a worker's write was lost in a crash. A stranger's `syncfs` took the first error.
The manager opened the directory again, and its `syncfs` through the first descriptor succeeded.

## Cause

The request names a file but no handle. The node clears any caller that has opened the file since the loss, although it knows no opener from before a restart, and no heir.

## What was tried

We had the node count the caller's descriptors for the file in `/proc`, and clear it only if there was one. The case still failed, probably because `/proc` does not show a lazy descriptor's file.
The next attempt should count those too. Clearing nobody is simpler, but then every `sync -f` of a directory would fail for as long as a server kept it open.
