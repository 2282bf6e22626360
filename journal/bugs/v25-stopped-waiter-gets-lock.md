# V25b. A stopped process was given the lock that it had waited for

In the kernel, `SIGSTOP` ends a wait for a lock. The library waits in the process and cannot see that signal, so a stopped waiter got the lock and kept others out.

## Options

Waiting only in the kernel would cost an upgrade for every contended lock. Polling `/proc` for stopped waiters would leave a window as long as its period. Neither was built.

The node instead looks at the waiter's state once, when it is granted the lock. If the process is stopped, the node unlocks and declines the call, and the process repeats it through the mount when it is continued.

## Cost

A wait of over 1 ms ends with one read of `/proc/PID/status` on the engine's thread. We did not time that.

## What remains

A process that already has an `fcntl` lock on the same file keeps the new one too, because the unlock could take part of the old. A stop during a wait of under 1 ms counts as one just after the call.

## Test

Case V25b. Case V25g shows the first exception.
