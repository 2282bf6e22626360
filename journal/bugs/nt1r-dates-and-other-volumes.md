# NT1r, AD1r and NT10b. Three judgements relied on a backup's date alone

Each was suspected from a reading of the fixes of NT1, AD1 and NT10, and was then shown by a test of the backup crate.

## How it showed

- NT1r: a node and its store were both late, so `restore --at` used a backup from after that time.
- AD1r: another volume's running backup had a later date than an erasure, and kept the path restorable.
- NT10b: another volume's full backup counted as clean although its trash had the erased mail.

## Cause

A date says neither when a snapshot was taken, if two clocks are wrong, nor what it holds.

## Fix

`restore --at` refuses a backup that began after that time by its primary's clock, if that clock is over a minute ahead of the backup's date. The backup's own id still selects it.
We did not refuse the backup itself. A node cannot tell this from a primary that is ahead, so one wrong clock would have stopped all of a volume's backups.

An erasure's second record now also covers the other volumes' locks. A full backup or a purge starts no chain if it, or the purge's parent, holds what another volume has erased. So the next backup is a purge.

## Cost and limits

While a primary's clock is ahead, `--at` needs an id. If all three clocks are late, or two by less than a minute, nothing shows it. An erasure can cost another volume two more purges.
A running backup of an earlier volume with the very same top is still judged by its date.

## Test

`a_backup_that_its_primary_dates_later…`, `an_erasure_counts_for_another_volumes_running_backup…` and `a_full_backup_whose_trash_has…`.

## Why the rest of NT1r stays

If all three clocks are late by the same time, the repository is the one that a sound site would have written that much earlier. No restore can tell the two apart. `known_bug_a_backup_by_three_late_clocks…` shows it.
