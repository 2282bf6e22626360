# O9. Backups go on using a damaged object

## How it showed

After one bit had flipped in a pack, 30 more backups succeeded and none could be restored. Fifteen came after `verify`
had found the damage.

## Cause

A backup used its parent's packs again if they had the right size.

## Fix

A backup reads and hashes some of the objects that it would use again, and uploads anew what it needs of a damaged one
(`backup/scrub.rs`). Each object has a turn every 30 days. A backup also reads up to 1 MiB out of turn, and every object
that `verify` or `prune` has reported under `damaged/`.

In a large volume, backups can still share a damaged pack until its turn, or until `verify` is run. Only reading
everything at every backup would end that.

## Test

`a_backup_does_not_go_on_using_a_damaged_pack` fails at 3d6dfa5.
`daily_backups_read_each_object_once_in_a_cycle_and_share_the_work` checks the turns. The case O9 passes.
`known_bug_a_large_damaged_pack_is_used_again_until_its_turn_to_be_read` shows what remains.

## Cost

The nodes read a thirtieth of the live data each day, and up to 1 MiB more with each backup. The repository gains
`damaged/`, which release 0.2 ignores.

## Attack

A second engineer read the fix, and ran nothing. The turns pause while a volume's ids are dated in the future ([O7](bug-o7-clock-stops-backups.md#attack)).
