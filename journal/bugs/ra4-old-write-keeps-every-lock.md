# RA4. One write in doubt kept every later lock of its process

## How it showed

An independent check paused two copies of a volume while a worker wrote there. The worker got `EIO` from `fsync`, and closed the file. It then took a lock in a healthy volume, released it and exited.
Nobody got that lock until the outage ended. So a long-lived worker would have spread one volume's outage to every mailbox that it served next. Under release 0.6 the lock was free at once.

## Cause

Since [RD4](rd4-lock-passes-over-doubt.md), a release waited without a deadline for all of its holder's uncommitted writes, even those that were older than the lock.

## Fix

A route whose session has lapsed takes a mark among the numbers of the node's changes. It drops the mark whenever a change succeeds or a logged write arrives.
A lock that was taken after the mark cannot have had a returned change made under it there, so its release has a deadline again.

Numbering each returned write would be exact, but would put the node's one table of changes on the path of logged writes. Comparing times would rely on two shards' stale clocks.

## What stays

A lock that is taken between the write and the lapse, which is at most a lease term, is still kept until the outage ends. So is one that is held while the same process releases such a lock.

## Test

`a_write_in_doubt_does_not_keep_a_later_lock`.
