# RL9. A cancelled thread leaked a descriptor

Found by the independent test of the clients at a3776512.

## How it showed

Under the library, nearly every thread that was cancelled in `closedir`, in `scandir` or in a failing exclusive `open` left a descriptor open.

## Cause

Those calls closed a placeholder through the C library's `close`, which is a cancellation point, and so ended the thread before it closed anything.

## Fix

Cancellation is off during a served `open`, and while a directory stream is closed. That takes no system call.

## Test

Case RL9, which failed for all three calls before the fix.
