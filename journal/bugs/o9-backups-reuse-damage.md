# O9. Backups go on using a damaged object

Found by the review of 3d6dfa5, in its part on operation.

## How it showed

After one bit had flipped in a pack, 30 more backups succeeded and none could be restored. Fifteen came after `verify`
had found the damage.

## Cause

A backup used its parent's packs again if they had the right size.

## Fix

Every backup reads and hashes all the objects that it would use again, and uploads anew what it needs of a damaged one (`backup/scrub.rs`). So each object of a backup that is reported as good
was written or found sound during that backup. Nothing cheaper is complete, because the store's own checksum is recorded when an object is written, and damage shows only to whoever reads it.

A first fix did that only for `emberfs backup run`. Scheduled backups gave each object a turn every 30 days, and so could use a damaged one for that long.

## Test

`a_backup_does_not_go_on_using_a_damaged_pack` fails at 3d6dfa5, and `a_scheduled_backup_does_not_use_a_damaged_pack` was the first fix's expected failure. The case O9 passes.

## Cost

The cost is large. Each backup downloads the volume's whole previous backup, though it uploads no more than before. The reads keep to `rate_mb`, so by default a node needs 68 minutes for each TiB that it backs up.
A node with more than about 0.9 TiB cannot keep the default interval of an hour. Its backups are then further apart, so a restore loses more recent changes, and `status` reports them as overdue after three intervals.
A backup also holds its snapshot for about as long as a full one does. If the reading takes over six hours, a `prune` of that volume meanwhile makes the backup fail.
The repository gains `damaged/`, which release 0.2 ignores.

## Attack

These attacks were on the first fix.

A second review read the fix, and ran nothing. The turns paused while a volume's ids were dated in the future, which is mended ([O7](o7-clock-stops-backups.md#attack)).

A third saw that mend's test fail without it, and ran `backup run` 82 times beside a writer. Nothing was found.

A review changed, shortened and deleted a pack under scheduled backups, and changed one at a low `rate_mb` with two handovers, and each time the latest backup could be restored exactly three backups later.
A pack that gave `EIO`, as on a bad sector, was not replaced, which [is now mended](o9b-unreadable-object-stops-backups.md). It failed every backup of its volume until `backup run --full`, in two runs of two. Before this fix, the scheduled backups succeeded and could not be restored.
