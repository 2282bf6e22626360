# RL3, RL4. A `syncfs` that the node never saw succeeded over a lost write

The independent test of the clients at a3776512 found both.

## How it showed

A shell under the library became a program without it (RL3). That wrote a file, and its `syncfs` succeeded although the write was lost. So did `syscall(SYS_syncfs)` under the library (RL4).

## Cause

A write through the mount may return before its commit if its process has the library, which sends each `syncfs` to the node. But the node believed that until the process exited.
And the library's `syscall()` passed both syncs straight to the kernel.

## Fix

The node looks for the process's exec cookie at each such write. `syscall()` treats `SYS_sync` and `SYS_syncfs` as the functions do.

## Cost

Each write that the library leaves to the kernel costs the node a read of `/proc/PID/timers`. A process that is not connected just then waits for the commit.

## Test

The cases RL3 and RL4 failed before the fix.
