# AR6. `undelete` of a Dovecot home failed for a lock file

Found by the independent test of the fixes of restores at 3b87add7.

## How it showed

All mail came back, but the command exited with 1 for an earlier `mailboxes.lock`.

## Cause

Since the fix of BK4, every earlier file of a taken name counted as missed.

## Fix

A file that was empty, or whose name ends in `.lock` or `.newlock`, does not count unless the command names it. The node's `lock_files` would not do, as they need not list every lock.

## Cost

An earlier file that has such a name, and is no lock, is not reported.

## Test

Case AR6.
