# S7. One unreadable sector in a journal kept its node from starting

Found by the review of 3d6dfa5, in its part on storage.

## How it showed

After a power cut to all nodes, one journal had a sector that gave `EIO`, in a part that had never been used. That node did not start, so its volumes stayed down.

## Cause

The whole journal is read at the start, and any error was fatal.

## Fix

A step that fails is read page by page, and the pages that still fail are remembered. With `msync`, a failure to populate the mapping leads to the same path. If no entry is affected, the journal is rewritten and nothing is lost.

Otherwise it is read three more times, a second apart, and then salvaged like any damage. A first attempt took the zeros for the end of the journal, and so lost fsynced mail silently. Now, if the chain of entries ends at an unreadable
page, no copy on that node claims to know where its log ended (R17). The old file is kept, since the error may pass. A later start that can read it gives its records back to each copy that has only waited since ([the runbook](../../docs/runbook.md#damaged-blocks)). Over 1,024 unreadable pages in an eighth of the file still stop the node.

## Test

Case S7, which was an expected failure. `an_unreadable_page_never_shortens_a_log_unnoticed…` makes each page unreadable in turn. `a_journal_that_can_be_read_again…` covers the later start. The review's case against the first attempt passes. The path for `msync` has no test.

## Cost

A start with lost entries takes 3 s longer, and keeps a second journal file. If an error outlasts those 3 s and then passes, and no other copy has the records, the volume asks for `accept-loss` until the node is restarted. Before, the node did not start until the file could be read.

## Attack

A second review found that the fix lost fsynced mail which 0.2 keeps. If the unreadable page lay in the body of a record, or a later record of the volume was readable, the copy kept its mark.
The later start took that for a copy that had caught up, gave nothing back, and deleted the kept file, which had the only copy. This was shown on three nodes.
Such a copy now gets its records back if its mark still ends where the kept journal does, and a kept file is deleted only when all of it was given back
(`a_journal_that_can_be_read_again_fills_the_gap…`). By reading: a start failed once if the error passed just after the last reread. That is mended too.
Both of the review's cases pass, and so does the new one with `msync`, when a preloaded library imitates the kernel's errors.
