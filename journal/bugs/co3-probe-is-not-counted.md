# CO3. The wait of the library's probe was not counted

Found by the independent test of the core at 1156deb3.

## How it showed

A node started while etcd was paused and the volume's nodes were out of reach. A new process's first `open` gave `EIO` after 7.6 s.

## Cause

The library first proves its credentials with a probe through the kernel. The kernel checks the top directory on the way, and that request waited for the map.
The engine charged that wait to the thread. The walk that followed names no thread, and so got a new deadline.

## Fix

When a probe follows a late answer, the process's next request through the library takes over its wait. That covers the probes for credentials and for the exit guard.

## Cost

Another thread of the process may be charged in its place. That call fails early only if it must wait long too.

## Test

Case CO3, which now gives `EIO` after 4.1 s and runs in CI, and the engine's `a_probe_and_the_call_that_needed_it_have_five_seconds_together`.
