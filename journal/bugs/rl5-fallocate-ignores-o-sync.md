# RL5. Under the library, `fallocate` ignored `O_SYNC`

The independent test of the clients at a3776512 found this.

## How it showed

A hole was punched through a descriptor with `O_SYNC`, on a primary that was cut off. The call returned, the server was lost, and the old bytes were back.

## Cause

The request does not carry that flag, and could be answered before its commit.

## Fix

Every `fallocate` now waits for its commit, which costs one round of flushes. That also covers an old library, and calls that it leaves to the kernel.

## Test

Case RL5 failed before the fix.
