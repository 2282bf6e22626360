# BF2b. Each reload repeated a fenced process's error

[The review of changed tests](../checks/changed-tests.md) found this.

## How it showed

A process had lost a lock. Its `mkdir` failed in the lookup, and did so again after each reload.

## Cause

A fence refuses reads until its process has seen one fail. The daemon kept that fact only in memory.

## Fix

It is now an entry of the recovery table, of an existing form, which is cleared before the fence is raised anew. Release 0.4 discards it, and so does the end of a mount.

## Cost

One slot for each such process, while the table is under half full.

## Test

`a_reload_does_not_repeat_the_error_that_a_fenced_process_has_had_for_a_read` in the engine, and case BF2b. Both failed before the fix.
