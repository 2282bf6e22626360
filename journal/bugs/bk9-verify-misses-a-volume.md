# BK9. `verify` missed a volume that no set named

Found by a reading of the code, and listed among the smaller bugs at 1156deb3.

## How it showed

Of two volumes with mail, one had a backup. The root volume had none, and `verify` passed.

## Cause

A repository knows of a volume only from a backup of a volume above it.

## Fix

On a server whose node uses the repository, `verify` also asks the map, and fails for each volume that holds anything and has no backup.
We did not put the list of volumes in every manifest, since that grows with the square of their number. Nor does `verify` fail for a root that only leads to the others, which need not be backed up.

## Cost and limits

On such a server `verify` waits 15 s and warns if the map does not answer. Elsewhere it still knows only the sets.

## Test

Case BK9.
