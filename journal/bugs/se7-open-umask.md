# SE7. Under umask 0, everybody could write to a node's files

Found by the independent test of permissions and quotas at 1156deb3, as a lead.

## How it showed

The directories of the keys, the index and the list of revocations had mode 777 or 666.

## Cause

They were made with the default modes.

## Fix

Every command but `exec` adds 022 to its umask.

## Cost

None.

## Test

The case SE7.
