# D1. A fence that finds the recovery table full is lost in a restart

[The survey of limits](../checks/limits.md) found this by reading. It is open.

## How it shows

A node has nearly all the open files that it has room for, and a write through most of them gives `EIO`. Each of those takes a second slot for its fence, which fills the table.
That needs about 250,000 descriptors, or 60,000 with the table of release 0.4. A later loss is fenced only in memory. After a restart of the daemon, its writer's `fsync` succeeds.

## Cause

A quarter of the table is kept for fences, but every open file can need one.

## What we considered

An open could reserve its fence's slot too, which halves the limit on open files. The fence of a handle could be a mark in its open file's entry, which needs a new entry and a version.
Neither bounds the fences of processes. A full fix is one reserved entry that says that fences are missing, so that the next daemon fences everybody. None of these has been tried.

## Test

`known_bug_a_fence_that_finds_the_table_full_is_lost_in_a_restart` in the engine. It has not been shown on a real node.
