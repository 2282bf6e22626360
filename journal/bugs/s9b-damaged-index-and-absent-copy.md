# S9b. One bad byte in the index stopped a volume while a copy was away

Found by the review of 3d6dfa5, in its part on storage.

## How it showed

With one node down, a read met a bad block of the primary's index. The volume then waited for the absent node, although the block was restored from its spare copy.

## Cause

The daemon exited at once to rebuild the index. After a primary's restart, recovery must hear from every copy (R13).

## Fix

The daemon now stops as it does for a reload: it hands its volumes over first. The new primary admits it again when it has restarted. Meanwhile reads of the damaged block fail as before, so nothing wrong is served.

## Test

Case S9b, which was an expected failure.

## Cost

The rebuild begins 0.1 to 3 s later. A handover that needs the damaged block, for a write under a lease, still fails, and the daemon then restarts as before.
From protocol version 2 on, it then proves that its disk has not gone back (C1), and needs no absent node.

## Attack

A second review ran the case with the other replica paused for 9 s, so that the primary restarted without a handover. It won the next election 3 s later, with the third node still down. A leased write was not tried.
