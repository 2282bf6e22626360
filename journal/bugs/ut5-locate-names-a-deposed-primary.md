# UT5. `locate` waited out a takeover, and named the deposed primary

Found by the independent test of the fixes of the command and of backups, after 447e5fa2.

## How it showed

With the primary paused, the command took 2.9 s, and then printed that node.

## Cause

It read the volume's entry before the lookup by which it checks for an unknown volume, and that lookup waits for the new primary.

## Fix

It reads the entry again afterwards.

## Cost

One more request to the local node.

## Test

Case UT5.
