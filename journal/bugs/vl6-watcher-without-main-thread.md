# VL6. A watcher whose main thread had exited heard nothing

Found by the independent test of the clients at 20302243.

## How it showed

A program's main thread called `pthread_exit`, and another thread had a watch. On the bare mount that got neither an event nor a rescan. Under the library it got none after a reload.

## Cause

The node looked for watches only in `/proc/PID/fd`, which is empty once the main thread has exited, and took the process for gone.

## Fix

It then reads the descriptors of another thread. A sweep lists the threads of each process that shows no descriptor.

## Test

Case VL6, which failed before the fix.
