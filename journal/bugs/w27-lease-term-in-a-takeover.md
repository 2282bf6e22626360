# W27. `lease-term` was said to fail in a takeover

Found by the review of weakened tests, from a retry that 71f8334f had added.

## How it showed

The error was not recorded. The test's comment blamed a look at the mount.

## Cause

Unknown. The command makes no call on the mount: it reads the mount table, asks its own node, and reads the map. It gave the right answer in all of 1,258 runs during 16 kills of a node under a term of 1 s.

## Fix

The test no longer repeats the command, so any failure will show its error.

## Cost

None.

## Test

`the_lease_term_changes_under_load…` in `sites`.
