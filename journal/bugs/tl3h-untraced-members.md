# TL3h, KN5, CT4, CT10, AX1, AX2 and AX9. A member that could not be traced went free

An independent check found all but the first two. In each, a holder's descendant overwrote the next holder's synced data.

| id | the descendant | why it escaped |
| --- | --- | --- |
| TL3h, KN5 | An orphan under `su`, or of a holder that the node may not mark | It had no mark. |
| CT4 | An orphan whose reaper had once had a lock | The reaper's own mark hid the orphan's. |
| CT10 | An orphan of a shell that had only opened the file, and ended while the node was stopped | Its mark named a process that was no head. |
| AX1 | One whose first call met a lack of descriptors | The failed read was stored as "no parent". |
| AX2, AX9 | One that is 65 generations down, or that a stranger's forged mark put there | The cut link was stored. |

**The fix** is one rule: [a suspect belongs to the family](../strays.md). That page has the costs. A recovered lock's opener also counts as a head until the restart, unless its close was seen.

**Tests.** `directed/strays.rs`, cases TL3h, CT4, CT10, AX1 and AX9, and four new shapes in FA1. The simulator's oracle no longer excuses any orphan.
Its host now has sessions and subreapers, and looks that fail or hang. It does not end a mount.
