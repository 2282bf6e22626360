# TL3. A fenced holder's descriptors still wrote in its children

The independent test of the library at 447e5fa2 found this.

## How it showed

A process took an `fcntl` lock, opened another file, and had `cat` write to that. Its node was cut off, and the next holder synced a record. `cat` then overwrote it.

## Cause

Only the lock's own handle was fenced for everybody. The holder's other handles were fenced for that process alone.

## Fix

A write through a descriptor that another process has opened now also depends on the opener's locks. It waits while one may have passed on, and fences the handle once one is lost.
The recovery table has the opener after each open file's entry, where earlier releases do not look.

**Still open (TL3c):** the node knows only who opened a descriptor, and forgets a loser when it exits. Nor does the child's write carry a tag, so one that is already on its way to another volume is not revoked.

We tried failing each write through another process's descriptor that is older than any live process's loss of a lock. The engine's test of TL3c then passed, and none of its directed tests broke.
We dropped that, because one user's stale lock file would end every inherited descriptor on the node, and it covers neither an exited holder nor a write on its way.
Not tried: listing a loser's descriptors at its loss, fencing those that it opened at its exit, and giving a child's write the opener's guard.

## Cost

Such a write fails even if it had nothing to do with the lock, as to a log that a parent has opened for its workers.

## Test

Cases TL3a and TL3b, and `a_descriptor_whose_opener_has_lost_a_lock_takes_no_write_from_a_child` in the engine.
