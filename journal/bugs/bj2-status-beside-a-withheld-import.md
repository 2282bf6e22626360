# BJ1 and BJ2. Beside a withheld import, `status` said that all mail could be read

Found by the independent test of [the fix of S8](s8-import-withheld.md), which had caused both.

## How it showed

A file gave `EIO`, or with one more node down the whole volume did. `status` said that the damage was being repaired, and named no file.

## Cause

Damage counts as unrepairable once every copy in reach has said that it cannot help. A copy that withheld its import never got far enough to answer.

## Fix

It now says at once that it cannot help. `status` then exits with 2, and names the file.

## What remains

If the third node is down, the whole volume waits (BJ3), and the other nodes' `status` names only the file. To go on, the copy would have to import beside its old data, and keep that for good.

## Test

`a_withheld_import_goes_on…` in the replication tests, and the cases BJ1 and BJ2.
