# ST10. `disk drain` succeeded while the node still needed the disk

Found by the independent test of storage at 1156deb3.

## How it showed

The main disk became read-only during a drain. Or a read-only disk was drained, and the daemon was killed just afterwards. The command succeeded, and the node's index still pointed to the disk.

## Cause

A daemon without its copies reports the empty index of its stand-in store. And the command did not wait for a read-only disk's packs to be deleted, which was its only evidence that the index was durable.

## Fix

`disk drain`, `replace`, `age`, `clean` and `list` fail while the node does without its copies. A drain that is under way waits 30 s for them first.
A pack on a disk that is being drained or refilled counts as contents until it is durably dead.

## Cost

A slow disk cannot be drained or replaced until the main disk works.

## Test

Cases ST10a and ST10b.
