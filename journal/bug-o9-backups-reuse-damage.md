# O9. Backups go on using a damaged object

Found by the review of 3d6dfa5, in its part on operation.

## How it showed

After one bit had flipped in a pack, 30 more backups succeeded and none could be restored. Fifteen came after `verify`
had found the damage.

## Cause

A backup used its parent's packs again if they had the right size.

## Fix

A backup reads and hashes some of the objects that it would use again, and uploads anew what it needs of a damaged one
(`backup/scrub.rs`). Each object has a turn every 30 days. A backup also reads up to 1 MiB out of turn, and every object
that `verify` or `prune` has reported under `damaged/`.

`emberfs backup run` reads every object that it uses again, so a backup that it reports as good could be restored at that moment.

**Scheduled backups of a large volume can still share a damaged pack until its turn.** Damage shows only to whoever reads the object: the store's own checksum is recorded when it is written.
So the only complete fix is to read the whole repository in each interval. That is one line (`reads_all_reused` in the daemon's `backup/job.rs`), but for 60 TB and the default hour it is 17 GB a second, day and night.
It would also promise little, since damage just after a backup spoils it equally. A site that wants it can run `verify` as often as it likes.

## Test

`a_backup_does_not_go_on_using_a_damaged_pack` fails at 3d6dfa5.
`daily_backups_read_each_object_once_in_a_cycle_and_share_the_work` checks the turns. The case O9 passes.
`known_bug_a_scheduled_backup_uses_a_damaged_pack_until_its_turn_to_be_read` shows what remains.

## Cost

The nodes read a thirtieth of the live data each day, and up to 1 MiB more with each backup. `backup run` downloads the volume's whole backup, though it uploads no more than before.
The repository gains `damaged/`, which release 0.2 ignores.

## Attack

A second engineer read the fix, and ran nothing. The turns paused while a volume's ids were dated in the future, which is mended ([O7](bug-o7-clock-stops-backups.md#attack)).

A third saw that mend's test fail without it, and ran `backup run` 82 times beside a writer. Nothing was found.
