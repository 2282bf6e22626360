# HA1. This release ignored a hold that 0.6 had added again

Found by an independent check. Release 0.6 confirmed `hold add`, but this release listed nothing, and `erase` destroyed the home.

A hold is known by its path and its second, and 0.6 reads no [ends](../holds-without-conditional-writes.md). So it could confirm one that had ended, in two ways.

| how | fix |
| --- | --- |
| `hold remove` stored the end, and then failed to write the list. 0.6 found the hold there, and kept its time. | A removal takes the hold out of the list before it stores the end. |
| The hold was added, removed and added again within one second. | A removal waits until that second has passed. |

Clocks that differ can still give a later hold of 0.6 the very second of one that has ended. The cost is one more read for each removal.

The cases are HA1a and HA1b, which run the real 0.6.
