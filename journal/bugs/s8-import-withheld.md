# S8 and J26. An import dropped data that may have been current

S8 is what [three](s8-import-drops-last-version.md) [earlier](s8-many-changes-drop-every-lost-row.md) [fixes](s8-import-far-behind.md) left. J26 was found by [the check of limits](../checks/limits.md).

## How it showed

A copy caught up from a damaged one, whose change log was too short, or split the damage into too many parts. The importer replaced its own sound rows and bytes with the damage.

## Cause

A chunk did not tell data that had changed from data that only may have.

## Fix

From version 4 on, a chunk names the damage that is not known to have changed. If the importer has a row or byte there, it refuses the chunk, keeps what it has staged, and tries the other source.
It goes on trying every second, and `status` says why, until a source is sound or the operator runs `accept-loss` on that node. An empty copy never refuses, nor does one whose data is known to be outdated.

That also covers a file or directory whose own row is lost and has changed, and whose unchanged contents the source has lost too.

We did not build the tree of lost ranges. It would serve more files without the operator, but cannot help where the log is too short.

## Cost

The volume has one copy fewer until then, and is down if another is away. The kept data cannot be served, since it may be stale, and no command extracts it.
The importer does not check that its own bytes are sound, so it can wait needlessly. Before `finalize`, imports are as they were.

## Test

In the store's `lagging.rs`, the two `a_file_survives_an_import…` that were expected failures, and `bytes_between_thousands_of_small_writes…` for J26.
`a_withheld_import_goes_on…` in the replication tests, and case S8w on real nodes.
