# RL1r. The holder of a stale lock file read on from its cache

The independent test of fences at 53f08a77 saw this once.

## How it showed

A stale lock file was removed, which fences its holder. That process's next read in another volume succeeded.

## Cause

The fence revoked the processes' caches only in the lock file's shard.

## Fix

Every shard revokes them before the lock file is given up.

## Cost

The removal waits for one turn of each shard.

## Test

The timed case RL1r, which failed before the fix. It takes over 100 s.
