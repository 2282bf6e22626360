# RL2. Cyrus answered "550 User unknown" while its node stopped

The independent test of the clients at a3776512 found this remainder of [NL4](nl4-cyrus-bounces.md).

## How it showed

Workers that were in the middle of a command refused good addresses, and listed no folders.

## Cause

The supervisor ended the mount before it killed the programs in `fail_stop`. Their calls got `ECONNABORTED` or `ENOTCONN`, and they answered first. After a kill of the whole node, nobody killed them until the next start.

## Fix

The supervisor also kills them before it ends the mount. And the library kills its own process if a call gives one of those errors and the mount is found dead.
A program without the library, or one that has never reached the node, still sees the errors of a node that was killed whole.
So do calls that pass no hook, such as `fflush`, and reads that the gate fails with `EPERM` (BF6, open).
No fix was built. Only the kernel can kill a program once the node is gone, so the design to try is a pipe from the supervisor, on which the library sets `O_ASYNC` with `SIGKILL` as its signal.
Nothing orders the pipe's close before the connection's abort, so that would narrow the gap without closing it. A program without the library would need a launcher to do the same.

At first a socket's own `ENOTCONN` could kill or stall the program too (case BF4). Calls on sockets are now left out.

## Test

The cases RL2a and RL2b failed before the fix.
