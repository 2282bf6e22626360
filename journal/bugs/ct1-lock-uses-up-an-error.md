# CT1. A failed lock used up the error of a lost write

## How it showed

An independent check lost a job's write in a takeover. The job then tried a lock until it got it, and renamed its empty new file over the synced old one. It exited with 0.

## Cause

`Writers::admit` took any refused call for which `Op::mutates` holds as the report of the loss, and that includes a lock. But programs take a failed lock for a busy one, and try again.

## Fix

A lock is now treated as a read is. It fails through a fenced descriptor, and once after a lost lock or change of names. It reports nothing, so the next change or `fsync` still fails.

Refusing every lock until a change had failed would have been simpler. But a program that locks before each change would then never have reached one.

## Test

Case CT1.

## Attack

An independent check read the change, and ran case CT1 with the library of release 0.6. It found nothing. The fix is the node's, and needs no new library.
