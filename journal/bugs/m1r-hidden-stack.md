# M1r. io_uring escaped its refusal if the kernel's stack was hidden

Found by reading, as a remainder of [M1](m1-io-uring-position.md#the-kernels-stack).

## How it showed

With a process's `/proc/PID/stack` made unreadable, the node served that process's write. It could not have known whether io_uring had made it. We had no kernel without `CONFIG_STACKTRACE`, and none that repeats the bytes.

## Cause

Without a stack, the node refused only requests with `O_NONBLOCK`. A ring's registered file can have lost that flag.

## Fix

A node does not start without the kernel's stacks, and `doctor` says so. It refuses every read and write by a caller whose stack is hidden. Neither applies if io_uring is disabled.
A caller that is still not seen asleep after a second is judged by its flags, as before.

## Cost

Such a kernel needs `kernel.io_uring_disabled=2`. So does a machine whose security module hides the callers from the node.

## Test

Case M1r, which failed before the fix.
