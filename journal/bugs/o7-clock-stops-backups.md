# O7. One backup by a node whose clock is ahead stops all later ones

Found by the review of 3d6dfa5, in its part on operation.

## How it showed

A node's clock was 30 days ahead for one backup. No backup followed, even after restarts with the right clock, and
`status` said healthy and "0:00:00 old".

## Cause

A backup's id holds its time. One from the future had an age of zero, so no other was due, and none was overdue.

## Fix

A node that is over 15 minutes ahead of the time that the store puts on its lock dates the backup by the store's time.
For a repository that already has such a backup, or a store with the same wrong clock, a backup counts as at least as
old as the news of it. So the schedule goes on, though the later ids follow the wrong date until it has passed.

## Test

`a_clock_that_is_far_ahead_does_not_date_a_backup` and `a_backup_that_is_dated_in_the_future_grows_old` each fail
without their half. The case O7 passes.

## Cost

One more request to the store for each backup. If the store's clock is over 15 minutes behind, the backup of a volume
that has changed meanwhile fails, and says why.

## Attack

A second review read the fix, and ran nothing. While the ids follow a wrong future date, their times hardly advance. O9's turns are counted from those times, so they paused too.
They now go by the store's date of the parent meanwhile. Since then the turns have gone, and every backup reads every object (`objects_are_read_while_the_ids_are_dated_in_the_future`).

Another found by reading that a store whose clock is behind would date backups too early, so that `--at` could restore
later changes. Such a backup is now refused
(`a_store_whose_clock_is_behind_does_not_date_a_backup_before_its_contents`). That test has only the rule: we have not
run a store with a wrong clock.

The removal of the turns was only read. Which objects a backup reads no longer depends on any date.
