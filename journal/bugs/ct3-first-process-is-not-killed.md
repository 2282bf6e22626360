# CT3. A container's first process was not killed

## How it showed

An independent check ran a job as the first process of a pid namespace. It printed that it was being killed over a lost write, and exited with 0. In `fail_stop` it saw `EIO`.

## Cause

Linux drops the `SIGKILL` that such a process sends itself. One of the library's three reasons to kill allowed for that, and the others returned.

## Fix

There is one `kill`, and its type says that it does not return. If the signal has no effect, it exits with 137.

## Test

Cases CT3a and CT3b.

## Attack

An independent check read the change, ran case CT3a again, and found nothing.
