# TL3f and its kin. A holder's children wrote on after its lock had passed on

These were left open by [TL3](tl3-losers-child-writes.md), [XF1](xf1-gaps-in-loans.md), [YL1](yl1-more-gaps-in-loans.md), [NL2](nl2-passed-lock-fences-nobody.md) and [E10a](e10a-inherited-lock-is-not-fenced.md).
[A lock now belongs to a family](../lock-families.md), and that page has the design.

| id | how it showed | what stops it |
| --- | --- | --- |
| TL3f | A holder's child opened the file itself, and overwrote the next holder's record. | The child is a member. |
| TL3g | An orphaned grandchild did the same through an inherited descriptor. | The mark links it to the holder. |
| YL1 | A script that shared a `flock` was killed after the loss, and its child wrote. | The search finds the script. If it exits first, its close of the lock's file makes it a head. |
| ZF2 | A worker was sent a `flock` after its inspection, and its child wrote. | An inspection of an ancestor clears only the changes that had arrived before it. |
| NL2e | A worker took a lost lock out of a socket, and read as its holder. | While no search can find the open file, each read of its user is inspected. |
| ZF1 | A thread got a dead opener's pid, and the opener's child had a needless `EIO`. | A process is inspected only if its pid is still shown to be its own. |
| YL3 | Short jobs waited 2.8 s for listings of their server's descriptors. | After eight inspections for a volume's locks, calls carry tags instead. The median is 2 ms. |
| YL5 | An ancestor whose descriptors could not be seen counted as sharing every lock. | Only a caller does. |
| E10a | Hundreds of heirs each needed a listing and a prober. | A member needs only its time of birth. |

## What is left

- XF2 is back, on purpose: a scheduler's job is fenced with its scheduler.
- TL3h: an orphan without a mark, whose parent had exited before anything was in doubt.
- TL3j, TL3k and TL3m, which were [fixed later](tl3m-families-across-daemons.md).
- NL2f: the reads of a process that is sent a lock after its loss, by a sender that keeps its descriptor.
- E10e: strangers that are slow to inspect, beside a lost `flock` that stays open.

## Tests

The cases of those ids, which failed at 44dbb9e9, and LF1 to LF9. The engine's are in `directed/families.rs`. YL5 has no test of its own.
