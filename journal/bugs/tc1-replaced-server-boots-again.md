# TC1. A replaced server that booted again counted as the same copy

Found by the independent test of the core at 447e5fa2.

## How it showed

The old and the new server each completed a quorum in a partition, and 575 confirmed messages were lost.

## Cause

Only a revocation keeps out a second holder of a number. `enroll --address` made none with `--renew`, and it has no effect without TLS.

## Fix

`enroll` refuses both. A node also does not start if another server answers as that node at its address, which covers files that were copied by hand.

TC1d remains: such a server resumes, or boots while it cannot reach its twin. The two have the same credentials and the same entry in the map. Only their source addresses differ, and refusing by those would refuse sound nodes behind NAT or with two interfaces.
A full fix needs a generation for each disk, in the map and in the greeting. We have not built that.

## Cost

Without TLS a node cannot change its address in the map. A start takes up to 2 s longer if the node's own address does not answer.

## Test

Cases TC1a to TC1c. Case TC1d is an expected failure.
