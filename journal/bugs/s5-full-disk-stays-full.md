# S5. A full disk stays full, although every file is deleted

Found by the review of 3d6dfa5, in its part on storage.

## How it showed

A primary's disk filled while the map was down, so that it could not hand over. It went on taking data until no byte was free. In a second case, another program filled a replica's disk.
Each node then stayed full, even after all mail had been deleted and the node restarted.

## Cause

A full copy learns of deletions by an import, and may import only once it has digested its journal. That needs room. The space for it was kept only by the levels of free space, which
another program ignores. A full primary's grace was 5 s, however many bytes that was.

## Fix

- The room for one journal is now a file, `reserve`, so no other program can take it. It is shortened step by step as jobs need it, and grows again once space is ample (`space.rs`).
  The levels already allowed for that room, so the node's capacity is the same.
- While a full primary tries to hand over, changes wait once its node has digested a quarter of a journal (`disk_health.rs`). Our first attempt gave `ENOSPC` there, which the simulator rightly refused.

The review suggested that a full copy import the deletions without digesting first. We rejected that, because its journal may hold the last sound version of a block.

A program that goes on filling the disk takes each step of the reserve that it can win, as it would take the space of deleted mail. That node needs room from the operator.

## Test

`a_whole_journal_is_digested_on_a_disk_that_something_else_has_filled`, and the cases S5a and S5b, which failed before the fix.

## Cost

`df` shows one more journal's size as used, which on tmpfs is memory. If a full primary cannot hand over, changes can wait until their deadline, and then fail with `EIO` or `ENOSPC`.

## Attack

A second review had another program fill the primary's disk under three writers. It handed over, and no call failed or took over 0.6 s. With the map down too, calls gave `EIO` and then `ENOSPC`, within 3.8 s.
Both times the node recovered, with every confirmed file intact. `a_whole_journal_is_digested_on_a_disk_that_something_else_has_filled` fails without the reserve.

By reading only: release 0.2 does not know `reserve`, so delete that file after a rollback.

## A race that the case S5b found later

On a busy machine that case failed in about one run in fifteen, and the node stayed full with 6 MiB free. The node had let go of its ballast while the other program was still writing, so that program took the ballast's room too.
New contents must leave half a ballast free, so the reserve was then too small for the journal.

The reserve now includes that half (`a_whole_journal_is_digested_although…`). And the node keeps its ballast for a second after the disk has filled, unless a job needs it. The case is unchanged, and then passed 48 runs of 48 on busy cores.
A second review read the repairs, and saw that the delay kept the ballast from a node that starts on a full disk. `deleting_works_on_a_disk_that_something_else_has_filled` showed that too, and a start now has no delay.
They have not been attacked on real nodes.
