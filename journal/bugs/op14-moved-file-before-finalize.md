# OP14. Before `finalize`, a restore lacked a moved file and did not say so

Found by the independent test of the operator's tools at 1156deb3.

## How it showed

Ten files were moved between volumes during `backup run --recursive`, at version 2. Within 13 restores, one had eight or nine of them, and no warning.

## Cause

Without a trash, a backup's only time is its date, which is later than its snapshot. A removal between the two was taken to be in the other volume's backup. The margin for that was applied only when choosing removals from the trash.

## Fix

`Others::oldest` subtracts the margin, so every comparison with another volume's time has it. That includes the test of whether the trash reaches back far enough, which compared two clocks without one.

## Cost

A restore warns, and searches the earlier backups, also for changes in the minute before the oldest backup, unless the trash covers that minute or one run has marked both volumes.

## Test

`moved_files_are_restored_from_backups_of_version_2_and_across_finalizing`. It used to assert the silence that was the bug.
