# BM6. A rename that changed nothing raised the events of a move

[The independent tests of a3776512](../checks/independent-tests-of-a3776512.md) suspected it.

## How it showed

In the engine, a rename through a watching kernel succeeded although its two names were links of one file. We did not run the race on a real mount.

## Cause

A kernel sends such a rename only if it has not seen the second link, as when another machine makes that after the lookup. The rename rightly changes nothing. But the kernel takes its success for a move, and raises `IN_MOVED_FROM` for a name that still exists.

## Fix

If that node watches an inode of the rename, the primary gives `ESTALE`. The kernel then repeats its lookups, and succeeds by itself.

## Cost

A rename in a watched directory gets that error if it loses the race twice in a row, which is part of F8-race.

## Test

`a_watching_kernel_must_repeat_a_rename_between_two_links_of_one_file`.
