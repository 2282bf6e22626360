# S8 again. A few thousand changes made an import drop every lost row

Found while trying a change log without a bound for [S8](s8-import-drops-last-version.md).

## How it showed

A source had lost all its rows, and had a whole change log. After 3,000 new names in one directory, the importer dropped an unrelated file that had not changed. After 1,000 it kept that file.

## Cause

Each change splits a lost range, and a chunk may have to name all the parts. Beyond 4,096 parts the source gave up, and passed every lost range on with the stamp of the loss.

## Fix

The source now gives up only on the span of keys in which 1,024 parts lie closest together, and goes on (`densest` in `store/src/changes.rs`). That is usually one busy directory, or the new files, which the importer does not have.
Every key gets either its exact stamp or the one that it had, and both were already true of it. Unchanged rows inside such a span are still dropped.

### What remains

We tried to keep those rows too, by lifting the limit on parts. With 40,000 files of which every other had changed, the importer then kept all the rest. But one chunk had 4.4 MB, the export took 3 s and the import 8 s, on a busy machine.
A frame holds 8 MiB, so with twice as many changes the copy could never have caught up. The importer also inherits a lost range for each change, in a row that every digest writes. So we undid that.

One fix is left to try. An export could end a chunk after some number of parts, name the unchanged parts exactly, and pass the lost ones on as one span. The ranges would also need a tree in place of a vector.
`known_bug_a_file_survives_an_import_although_thousands…` in `lagging.rs` shows the bug.

## Test

`thousands_of_changes_among_the_lost_rows…` in the store's `lagging.rs` fails without the fix. We also ran `change_logs_of_any_length…` for 2,000 seeds with a limit of 12 parts, and it found no stale row or byte.

## Cost

An export from a damaged copy now works through the whole log. With 175,000 deliveries in it, an import in memory took 1.9 s.

## Attack

An independent review kept one of three real nodes down for 7,500 creations, removals and overwrites, and then damaged the same part of the index on both others. With four different parts, each of 9,300 names gave its right contents, a right `ENOENT` or `EIO`.
No old version came back. But the programs from before the fix saved about the same files in each case, so these runs do not show the gain. With two of the parts, even the top directory gave `EIO`, with or without the fix.
By reading, a span that is given up gets its old stamps back after the whole log has been replayed, so a later change inside it cannot leave a stamp that is too early.
