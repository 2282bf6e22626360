# AF4, AF5. The new limit on open files stayed low, and one user could use it up

Found by the independent test of fences and full tables at 76abf206. No release had these.

## How it showed

AF4: after `finalize` and a restart, `open` still gave `ENFILE` at 65,536 files, if a `flock` was held at the restart or a write had once been lost.
AF5: after one user had filled the table, the mail user could open only 1,025 files, and nothing was logged.

## Cause

Only a new table had the larger size, and the fixes of SH7 and LI5 keep the old one across a restart. The reserve for small users took everyone with over 1/128 of the slots for large.

## Fix

A starting supervisor grows a table that it keeps. The filter of evicted fences keeps its size, since that decides where each fence lies.
In the last eighth that open files may take, a user may have only as many slots as are left. So a second user gets half of it, and a third a quarter. Refusals are logged, with the largest user.

## Test

The cases AF4 and AF5.

## Cost

None. The counts of users are by shard, and start afresh at a reload, so a determined user can still take more than its share.
