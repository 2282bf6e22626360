# AD2. A second start in a spell of read errors buried the real journal

Found by the independent test of the fix of NC1. The programs of 1156deb3 have it too.

## How it showed

Three disks failed their reads, and the daemons started twice meanwhile. A restart on working disks did not bring the volumes back. After `accept-loss`, none of 200 fsynced messages remained.

## Cause

The first start kept the unreadable journal, and made a new one. The second could not read that either. It took this for damage, and renamed the real journal to `journal.old-N`, which is never read.

## Fix

A read error disowns no journal. The kept ones are numbered in order. A start reads them from the newest back, and stops at the first that it cannot read.

Only leaving out the rename would have been unsafe. A copy may have caught up and confirmed writes in the journal between, and the oldest would then pass for complete without them.

A start that ended between keeping a journal and replacing it left the file with two names. By the code, the next start would have waited for its own lock on that file. It now removes the second name first.

## Cost and limits

Each start during the fault keeps one more file of the journal's size.

The nodes still needed a restart once the disks worked, which was [AD2c](ad2c-unreadable-journal-is-absent.md).

If one volume has gone on without a newer kept journal while an older one is still unreadable, both are still disowned.

## Test

Case AD2d, in which each start meets one bad sector. Since AD2c, cases AD2a and AD2b keep no journal. Also `a_kept_journal_is_used_only_if_all_later_ones_show_that_the_copy_has_waited` and `a_journal_that_was_kept_but_not_replaced_opens`.
