# K49. One unanswered call made a reload drop the node's locks

[The first fix of K49](k49-reload-fences-lock-holders.md) left this open.

## How it showed

A process had a slow write under way as its daemon ended. Other processes lost their locks, in every volume.

## Cause

The next daemon knew nothing of that write, which could have landed on a later one. So no session was handed on while the mount or the library owed any answer.

## Fix

The next daemon has the primary drop all earlier requests of the session, and sends no call before that is acknowledged. This needs version 4. The callers are treated as after a crash.
Unanswered requests of the mount no longer matter, since every supported kernel repeats them. A call that has not reached the engine costs only its own shard's sessions.

**Still open (K49b):** the next daemon would not know which locks it has after an unanswered call for a lock, nor which to hold back for a change in another volume.

## Cost

One more message with a kept session's first renewal.

## Test

`a_reload_keeps_a_lock_while_another_process_has_a_change_unanswered` was the expected failure. `a_change_that_a_reload_left_unanswered_lands_on_no_later_one` is new. Both are in the engine.
