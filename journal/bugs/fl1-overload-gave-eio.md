# FL1. Overload gave `EIO`

Found by an independent check of 54397479.

## How it showed

Six of 24 overloaded servers failed calls with the cause `blocked`, and one process was fenced. Case LM4 showed the same on one machine.

## Cause

A call's deadline ran while it waited behind others, at a primary that was making progress.

## Fix

[That time is left out](../waiting-in-line.md).

## Test

Case LM4, and the engine's `overload.rs`. The 24 machines have not been run again.

## Cost

An overloaded call can take as long as its queue does.
