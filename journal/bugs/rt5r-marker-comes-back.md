# RT5r. An old restore's marker came back, and the next restore overwrote newer mail

Suspected by the independent test of the operator's tools at a3776512, and then reproduced.

## How it showed

A half-restored home was restored in place with `--keep-going`, and the marker that the command named was removed. A later `restore --overwrite` exited with 0, and put back an old backup's bytes in place of the newest.
`undelete` of a directory likewise brought back a marker that an operator had removed, and exited with 0.

## Cause

The backup held the earlier marker as an ordinary file, and a marker makes the next restore resume from its backups. The trash does not show whether a marker went with its directory or before it.

## Fix

A restore leaves out the markers for which it reports a directory as half restored. Its own marker says the same.
`undelete` cannot tell, and to drop a marker that was in force would pass a half-restored home for whole. So it brings the marker back, names it, and fails.
`backup run` warns of each half-restored directory. It succeeds, since the backup is exact.

## Cost

`backup run` downloads each new backup's index once more.

## Test

`a_restore_that_keeps_going_does_not_bring_back…`, `undelete_fails_if_it_brings_back_a_marker…` and `a_backup_names_the_directories…` in `backup`.
