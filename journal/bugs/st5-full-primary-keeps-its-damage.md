# ST5. A primary with a full disk neither repaired a block nor handed over

Found by the independent test of storage at 1156deb3.

## How it showed

Five reads in a row gave `EIO`, although both replicas had the block.

## Cause

A full copy asks for no patch, so no round of repair failed, and its damage counted as routine.

## Fix

A round that a full disk prevents counts as failed. The primary then hands over.

## Cost

None.

## Test

The case ST5.
