# UT3. The smaller side of a partition gave up a healthy rack

Found by the independent test of the fixes of the command and of backups, after 447e5fa2.

## How it showed

Nodes 2 and 5 were cut off from node 1 and from the rack of nodes 3 and 4. `give-up --rack --without-catching-up` succeeded on node 5.

## Cause

[BD4's fix](bd4-give-up-in-a-minority.md) counts only the nodes outside the rack, so two answers outnumbered node 1.

## Fix

A later change had closed this already: every node that shares a volume with the rack must answer, and none may hear it. The count stays, or a site with half of the nodes could never be given up.

## Cost

A silent node that shares no volume with the rack may still reach it. It is in none of the rack's quorums.

## Test

Case UT3.
