# TL3. A fenced holder's descriptors still wrote in its children

The independent test of the library at 447e5fa2 found this.

## How it showed

A process took an `fcntl` lock, opened another file, and had `cat` write to that. Its node was cut off, and the next holder synced a record. `cat` then overwrote it.

## Cause

Only the lock's own handle was fenced for everybody. The holder's other handles were fenced for that process alone.

## Fix

A write through a descriptor that another process has opened now also depends on the opener's locks. It waits while one may have passed on, and fences the handle once one is lost.
The recovery table has the opener after each open file's entry, where earlier releases do not look.

That left three ways (TL3c): a descriptor that the holder had itself inherited, a write after the holder's exit, and a write that was on its way to another volume.

We first tried failing each write through another process's descriptor that is older than any live process's loss of a lock.
We dropped that, because one user's stale lock file would end every inherited descriptor on the node, and it covers only the first way.
Listing a loser's descriptors would miss one that it has closed after the `fork`.

Now such a write has *lenders*: the opener, and the writer's nearest 32 ancestors, which the node reads once, at its first such write (`fencing/loans.rs`).
It waits for their locks, meets their losses, and carries their tags to another volume. When a loser exits, each shard fences the descriptors that it had opened and that are still open.

[XF1 to XF3](xf1-gaps-in-loans.md) mended three mistakes in this, and left out the ancestors above the opener.

A child's write still succeeds if the holder had exited before the node knew of the loss, or if a holder that was not the opener exits before the child's first write. We ran the first of these, and saw the write land.
That needs no fault: the exit ends the lock, so on a local disk the same write lands on the next holder's data.
Nor is a child stopped that opens the file itself, which stays open as TL3f, with the orphan that is no longer known to be a descendant. It has neither the lock nor a descriptor of the holder's, and fencing it would stop every program that a shell with a stale lock file starts.

## Cost

Such a write fails even if it had nothing to do with the lock, as to a log that a parent has opened for its workers.
It also fails while nobody knows whether an ancestor's lock in another volume is lost, and its tag ties the two volumes as the holder's own would (W21). After a loser's exit, reads through the descriptors that it opened fail too.

## Test

Cases TL3a to TL3e, of which the last three fail at 20302243. `a_descriptor_whose_opener_has_lost_a_lock…`, the two tests after it, and `a_childs_write_on_its_way_ends_with_its_parents_lock` in the engine.
