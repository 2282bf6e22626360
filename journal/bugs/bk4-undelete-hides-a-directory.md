# BK4. `undelete` silently left out a directory whose name a later file had

Found by the independent test of backups at 1156deb3.

## How it showed

A directory `box` was removed, and then a file `box`. Only the file came back, with no note and exit code 0.

## Cause

A removal was dropped without a word if the same command had already filled its name. That hid an earlier file of that name too, such as an mbox that was removed twice, which the second test of the operator's tools found as NT12.

## Fix

Such a removal is reported as skipped, unless its own file has the name. The command now fails if it has skipped anything. It does not fail for a file that has another name, as every delivered message has had one in `tmp`.

## Cost

The command also fails for a file that nobody wants back, such as an old index whose name is in use again.

## Test

`undelete_fails_for_what_a_later_removal_of_the_same_name_hides`.
