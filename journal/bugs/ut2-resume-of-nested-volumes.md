# UT2. An interrupted creation of nested volumes could not be resumed

Found by the independent test of the fixes of the command and of backups, after 447e5fa2.

## How it showed

`volume create /a /a/b` was killed after it had closed `/a`. With `--resume` it then failed each time with `EIO`.

## Cause

[CM6's fix](cm6-paths-before-a-bad-one.md) looked up `/a/b` before the turn of `/a`, and every lookup fails in a closed directory.

## Fix

With `--resume`, a path that gives `EIO` below an earlier one is checked only in its own turn.

## Cost

Such a command can finish `/a`, and then refuse `/a/b`.

## Test

Case UT2.
