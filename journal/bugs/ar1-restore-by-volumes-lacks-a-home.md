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

## A warning was not enough

We first kept the warning for AR1b and AR1c. But each command exited with 0, and the mail was not back.
A failure would meet nearly every such restore, and nothing could clear it. A copy in each volume could fill a new cluster, since a removed volume counts whole.

So a restore in place now puts those files at the top of the mount, where a restore of `/` would. All volumes' restores share that directory. Each keeps the complete files that it finds, and leaves the others' temporary files alone.
The cost is that a restore writes outside its `DIR`, which it says. It still only warns if its mount shows just a subtree, or its user cannot write at the top.

Cases AR1b and AR1c now demand the mail. `restores_of_single_volumes_share_one_copy…` runs two restores at once.
