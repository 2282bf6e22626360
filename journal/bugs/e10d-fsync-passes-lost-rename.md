# E10d. An fsync succeeded although the rename that it waited for was lost

Found by the review of 3d6dfa5, in its part on the engine.

## How it showed

One process renamed a file on a primary that was cut off. Another process's `fsync` of the file waited for that
rename, and succeeded after the takeover had lost it. The same held for a link, an unlink and a create.

## Cause

The recovery table named only the directories of such a change, so the file itself was not fenced.

## Fix

The primary's reply to an unstable change names the files that gained or lost a name, and they are recorded with it.
A rename can concern four inodes, and takes a second entry. Such a reply never leaves its node, so no message changed.

## Test

`an_fsync_fails_if_a_change_to_the_names_of_its_file_is_lost` and
`an_fsync_by_a_child_fails_if_the_file_that_it_inherited_was_never_made` in the engine's `directed/fences.rs`.
The first is the review's test, with three more kinds of change.

## Cost

A rename holds two slots of the recovery table until it is committed.

## Attack

A second review read the fix, and found nothing.
