# ST8. A node with a hung disk stopped following the map

Found by the independent test of storage at 1156deb3.

## How it showed

After the node was drained, it gave `EIO` for a new volume.

## Cause

The thread that follows the map flushed the list of nodes. The coordinator flushed the revocations likewise.

## Fix

Each of those files has a thread that writes its latest contents.

## Cost

A crash can lose the last change to either file. The map and the peers still have it.

## Test

The case ST8.
