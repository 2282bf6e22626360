# E7. 4,096 waits for a lock stop a volume on that node

## How it showed

One process with 4,096 waiting threads made another user's write fail with `EIO`. The holder's unlock timed out too, which ended the
session and fenced every lock holder of the node.

## Cause

Each wait holds one of the session's 4,096 slots in the reply cache, for any length of time. With none free, every change stayed queued.

## Fix

Waits may have three quarters of the slots, and each user half of what the others' waits leave of those. A further wait gets `ENOLCK`.
The library first repeats such a wait through the mount.

## Test

`locks::one_users_waits_for_locks_stop_neither_changes_nor_other_users_waits`. The review's case E7 passes.

## Cost

One user can have 1,536 waits in one volume on one node, and fewer beside others. Somebody with a dozen user ids can
still deny waits to the rest, but not changes, unlocks or locks that do not wait.

## Attack

A second engineer read the fix, and found nothing.
