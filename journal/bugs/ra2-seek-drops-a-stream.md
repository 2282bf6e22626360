# RA2. More calls dropped a stream's buffer, with status 0

## How it showed

An independent check repeated [CQ1](cq1-stream-is-lost-before-the-exit.md) with `fseek`, `fsetpos`, `setbuf` and `endmntent`. Each program exited with 0, and its file was empty.

## Cause

The C library flushes inside those calls too. Two cannot report the error, and few programs look at the result of a seek.

## Fix

They and their variants flush first, and note a loss. Those that have a result still give the error.
A read straight after a write also flushes, and has no hook, since C leaves that undefined.

## Cost

Each such call also calls `fileno` and `__fpending`.

## Test

Case RA2.
