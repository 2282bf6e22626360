# AD2r. One volume made the node give up another's journal

Found while fixing [AD2](ad2-second-start-buries-the-journal.md).

## How it showed

A node had kept two journals, and could read only the newer. One volume had gone on without that. The node renamed both, so the other volumes never got their records back from the older.

## Cause

Any volume that had gone on made the node give up every kept journal.

## Fix

That now waits until all of them have been read. The other half of the suspicion was that release 0.4 reads kept journals in any order after a rollback. That is AD2 in the old programs, which we cannot change.

## Cost

Each start reads the newer kept journals again, for as long as an older one is unreadable.

## Test

`a_volume_that_has_gone_on_does_not_cost_another_its_unreadable_journal`, in the journal's `file` tests.
