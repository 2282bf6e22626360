# LI2d. A handler that forked during the search for a path's mount crashed its child

Found by case LI2d, in a full run of the tests at a54739b8.

## How it showed

One of 20 children ended with "assertion failed: is_unlocked(state)".

## Cause

We infer it from the code. A call on a path blocked signals only once it had found its mount. A child that was forked meanwhile had the library's state wiped, and then released a lock in it.

## Fix

Signals are blocked before the search.

## Cost

Two more system calls for each call on a path outside emberfs.

## Test

The case LI2d, which meets this only rarely.
