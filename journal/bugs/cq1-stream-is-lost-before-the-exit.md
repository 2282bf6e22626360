# CQ1. A stream's buffer was lost before the exit, with status 0

## How it showed

An independent check put a line into a stream on a node that was cut off, and called `fclose`, `freopen` or `rewind`. The program exited with 0, and the file was empty. So did one without a free descriptor.

## Cause

The C library flushes inside those calls, and drops the buffer at an error. Two of them cannot report that, and few programs look at the third. The exit then found nothing to flush.
Without a free descriptor the table of mounts could not be read, which [CT2](ct2-stream-outlives-its-mount.md) has fixed.

## Fix

Those hooks and `fcloseall` flush first, and note a loss for the check of the exit. `fclose` and `fcloseall` still give the error. As with `close`, that does not let the program exit with 0.

## Test

Cases CQ1a and CQ1b.

## Attack

An independent check tried eleven more ways to end a stream or a program. `_exit`, `quick_exit`, `pthread_exit`, `fcloseall` and an `atexit` handler were checked. The other six were not: [RA1](ra1-exec-forgets-a-lost-stream.md) and [RA2](ra2-seek-drops-a-stream.md).
