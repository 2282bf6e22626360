# UC1. A restore with a node down left a volume half made

Found by the independent test of the fix for [K36](k36-new-volume-with-two-copies.md).

## How it showed

With one of three nodes down, a restore in place failed after 60 s, and the volume's directory gave `EIO`.

## Cause

A new volume now waits for all three copies, and the restore still placed one on the node that was down.

## Fix

A restore chooses only among the nodes that are up, and fails before it closes a directory if they are too few.

## Cost

That restore still fails (UC1b). We did not let it go on with plain directories, since one with mail in it cannot become a volume later.

## Test

Case UC1a. Case UC1b is an expected failure.
