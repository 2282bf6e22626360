# O13d. A moved mailbox comes back without its newest mail

Found by a review of the operator's tools.

## How it showed

A review of the operator's tools found it. `/a` was backed up, a message was delivered to `/a/ada`, and `/b` was backed up. The mailbox then moved to `/b`, and `/a` was
backed up again. A restore succeeded without the message. The same order could occur inside one `backup run`, which promises all that was written before it began.

## Cause

The message was in no volume at the moment of that volume's snapshot. [The search for moved files](o13b-mailbox-moved-between-backups.md) finds only what some backup holds.

## Fix

`backup run` on several volumes now takes two rounds, and the second begins when the first has ended. A file that left its source before the source's first snapshot is in the destination's second.
One that left later is in the source's first, where the restore looks for it. A file that moves twice during one run can still be missed.

**The review's own order, with separate commands or the schedule, is not fixed.** No restore can mend it, since the repository has no byte of the message. Nor can the source's backup, since the message is gone from there.
Only a backup of the destination can, and `mv` does not tell the file system which volume that is. So each backup of a volume that has lost a file would have to back up all the others, and a mail volume always has lost one.
The schedule closes the gap within one interval. The restore now says since when a file that was made and then moved may be missing, and the README lists the bug.

## Test

`a_file_that_moves_between_volumes_during_a_run_is_in_its_backups` and `a_restore_says_since_when_a_moved_file_may_be_in_no_backup`. What remains is
`known_bug_a_file_that_was_made_and_moved_between_two_backups_is_restored`, and the case O13e, in which files move more than once during a run.

## Cost

`backup run` on several volumes makes two backups of each. The second uploads only the changes, but reads the reused objects again, so the command takes up to twice as long. Scheduled backups are as they were.

## Attack

A second review moved 40 files back and forth between two volumes during 12 runs, each into a new repository. One restore lacked three files, as is possible for a file that moves twice, and it printed the note. The others lacked none.

The review also found a cost. `prune` counts both backups of a run, so `--keep-last 2` kept only the newest run, and deleted the one before it, which it had kept before this fix. [That is mended](v5-prune-counts-a-run-twice.md).

## What else was considered

No fixed number of rounds catches a file that keeps moving, since it can stay in each volume between two of that volume's snapshots. Repeating rounds until no volume has lost a file would never end on a
volume that holds mail. A fix needs either one moment for all the snapshots, which stops every volume's writers together, or a volume that keeps each deleted file until all the others have been backed up,
which fills its disk whenever one of them cannot be. The first was later built, as follows. The second was not.

## An attempt: holding removals

A moved file is missed only if it is removed from a volume before that volume's snapshot, so only removals need to stop. We built a prototype of about fifty lines. Before its second round, `backup run` had each volume's primary
hold back `unlink`, `rmdir` and `rename`, for at most 2 s. The nodes then took all the snapshots at once, instead of each in its turn, and ended each volume's hold as soon as they had its snapshot. The snapshots thus had every file that existed
when the last hold began. If a hold had lapsed by then, the backup failed.

| trial | result | longest `unlink` |
| --- | --- | --- |
| case O13e, with three volumes and 60 runs | no file was missed | not measured |
| 3 small volumes, three times | the run succeeded | 0.11 s |
| 40 small volumes | the run succeeded | 0.58 s |
| 40 volumes of 1 MiB, at `rate_mb = 1` | the run succeeded | 1.5 s |
| 40 volumes of 3 MiB, at `rate_mb = 1` | 8 holds lapsed, and the run failed | 2 s |
| 8 small volumes, and one of three nodes frozen as the holds began, three times | 6 holds lapsed each time, and the run failed | 2 s |

So the idea is sound, and the prototype failed in two ways.

- **It does not scale.** A command has 32 orders under way, so the 33rd volume's hold lapses unless an earlier backup ends within 2 s. Lifting that limit has each node keep a snapshot of all its volumes for the whole round,
  which lasts 68 minutes for each TiB. Meanwhile no deleted file frees its space, and a backup stops once half of the free space has gone.
- **One node's fault stalls removals in the others' volumes.** All holds must overlap, and a takeover outlasts them. The run could try again, but would stall every volume each time. A hold that is followed by a takeover would also add
  its 2 s to the takeover's 3 s, which leaves nothing of the 5 s in which a call must end.

It was not kept. A version for a few volumes at a time, which falls back to the present two rounds, looks possible. It needs new messages in version 2, and a queue in which a backup waits after its snapshot.

The attempt does nothing for separate commands or the schedule. There the message has left its source before the source's backup begins, and reached its destination after the destination's. So a fix must either keep removed files, or back up
every volume whenever it backs up one. Neither has been tried.
