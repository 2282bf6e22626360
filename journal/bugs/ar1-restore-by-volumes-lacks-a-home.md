# AR1. A restore of one volume at a time still lacked a moved home

Found by the independent test of the fixes of restores at 3b87add7.

## How it showed

A home had moved after its destination's last backup. The runbook's steps for a large site gave 0 of 20 messages, with no warning. That happened if the home had left the root volume or a removed one, or if the new cluster was backed up midway.

## Cause

Only the source's own restore read its trash, and the root and a removed volume get no such restore. In the third case the new root's set made the destination count as removed, so the source was not compared with it.

## Fix

A volume counts as a destination unless its own cluster has removed it. The restore of a whole volume also reads the trash of the volumes above it, and warns if one has lost a file since, or if a volume may have been removed since.
It does not restore those files, because each of a site's volumes would get a copy of other users' mail. A restore of `/` has them.

## Cost

More reads for each volume. If the root volume has busy mail of its own, most such restores warn.

## Test

Cases AR1a, AR1b and AR1c.

## Is a warning enough?

We looked at AR1b and AR1c again, and kept it. The promise is that a moved file is restored, or that the restore says that it may be missing. The command has restored all that its path's backup holds.
The other files are another volume's removals, most of which are expunges, so a failure would meet nearly every such restore and nothing could clear it. The runbook has the step that fetches them.
