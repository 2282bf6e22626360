# XF1 to XF3. Two gaps and a needless error in the fences of inherited descriptors

The independent test of [TL3c's fix](tl3-losers-child-writes.md) found these.

## How they showed

- XF1: a script ran `( flock 9; cat 9>&- ) 9<lock 1<>file`. After a cut, `cat` overwrote the next holder's synced record. Python's `subprocess` closes the lock's descriptor in the same way.
- XF2: a scheduler kept an `fcntl` lock in one volume, which had an outage. Its jobs got `EIO` on descriptors that they had opened themselves, in a sound volume. TL3c's fix had caused this.
- XF3: a loser under the library was killed, and its node was reloaded a second later. Its child then wrote through its descriptors in seven of eight volumes.

## Causes

- XF1: a process that shares a `flock` was inspected only at its own calls, and a parent that waits makes none.
- XF2: all of a writer's ancestors counted as lenders, even those above the opener.
- XF3: only the last shard to hear of the exit listed the loser's descriptors for fencing. The others had dropped its stored fences by then, and waited for another exit.

## Fixes

- XF1: a write waits until its lenders have been inspected too. It also carries the tags of the locks that they share, so that it cannot arrive late in another volume.
- XF2: the list of lenders ends at the opener.
- XF3: each shard fences the loser's descriptors when it hears of the exit, before it drops the loser's own fences.

## Cost

While another volume has a `flock`, a write through an inherited descriptor can wait for inspections of its lenders as well as its own.
A grandchild's write through a descriptor that the holder's child has opened is again as unfenced as that child's own (TL3f).
If the opener is not among the writer's ancestors, as after its exit, they all still count.

## Test

Case XF1, and four tests in the engine whose comments name these ids. All failed before the fixes.
