# CR2. After the loss of a large rack, no seat was lent

An independent check killed a rack of ten nodes. The primary tried the other nine in a circle, and a second death stopped the volume.

## Cause

The planner did not know which nodes were up. A node that had failed was avoided for 30 s, which is seven tries.

## Fix

It [probes a shortlist](../finishing-repairs.md), and the time of one try no longer counts towards the others' 30 s.

## Cost

Up to 32 more probes a second for each set of kept copies, from 4 s before a copy is due until it has begun. `NoRoom` is a new message of version 6.

## Test

Case CR2, and `placement/tests/faults.rs`.
