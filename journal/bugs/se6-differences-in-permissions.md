# SE6. Three differences from Linux's permission rules

Found by the independent test of permissions and quotas at 1156deb3.

## How it showed

`chown(-1, -1)` left the set-user-id bit. An outsider's write left the set-group-id bit of a file that its group may not run. A `rename` through the library gave `ENOENT` for `EACCES`.

## Cause

The first request names no owner. Writes carry no groups, so every writer passed for a member. And a rename's walk failed on one path before it had searched the other's last directory.

## Fix

An empty change of attributes by the owner counts as a `chown`. Anybody else's changes no bit, since the kernel passes it on unchecked.
The mount notes which files it has shown with such a bit, and reads the groups of their writers. A rename that fails on a path first checks the other directory.

## Cost

A write to such a file reads `/proc`. A rename that fails can take one more step.

## Test

The cases SE6a, SE6b and SE6c.
