# AR5. `verify` passed for a remade volume without a backup

Found by the independent test of the fixes of restores at 3b87add7.

## How it showed

`/v` was backed up, removed and made again. `verify` called all backups good, while a restore of `/` failed.

## Cause

Any backup at a member's path counted as that member's.

## Fix

`verify` plans a restore, and does not count the backups that the plan takes for a removed volume's.

## Cost

One more plan for each `verify`.

## Test

Case AR5.
