# RL2. Cyrus answered "550 User unknown" while its node stopped

The independent test of the clients at a3776512 found this remainder of [NL4](nl4-cyrus-bounces.md).

## How it showed

Workers that were in the middle of a command refused good addresses, and listed no folders.

## Cause

The supervisor ended the mount before it killed the programs in `fail_stop`. Their calls got `ECONNABORTED` or `ENOTCONN`, and they answered first. After a kill of the whole node, nobody killed them until the next start.

## Fix

The supervisor also kills them before it ends the mount. And the library kills its own process if a call gives one of those errors and the mount is found dead.
A program without the library, or one that has never reached the node, still sees the errors of a node that was killed whole.
So do calls that pass no hook, such as `fflush`, and reads that the gate fails with `EPERM` (BF6, [since fixed](../holder.md)).
Only the kernel can kill a program once the node is gone. We tried that in a prototype outside the library: each writer connected to the supervisor, and set `O_ASYNC` on that socket with `SIGKILL` as its signal.
In six kills of the whole node, in both orders, all 24 writers ended by that signal. It is not in the product, for these reasons:

- The signal also comes at an orderly stop, to a program that has nothing open on the mount, which case BF4 forbids. The supervisor would need both ends of every such socket to prevent that.
- Nothing orders the socket's close before the connection's abort.
- A program without the library runs none of our code, and would need a launcher.

At first a socket's own `ENOTCONN` could kill or stall the program too (case BF4). Calls on sockets are now left out.

## Test

The cases RL2a and RL2b failed before the fix.
