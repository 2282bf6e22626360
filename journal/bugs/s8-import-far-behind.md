# S8 again. An import that was far behind dropped every lost row

Found while fixing [S8](s8-import-drops-last-version.md).

## How it showed

A copy was away for over 524,288 records, and both others lost the same rows. It dropped its own version of them in the import, although no record had changed them.

## Cause

The change log dropped its oldest rows, and only an unbroken log shows that a key has not changed.

## Fix

The store now folds those rows into one *summary* (`summarize` in `store/src/changes.rs`), which has at most 1,024 spans that hold every key that they changed. Where it must join spans, it joins the closest. An export gives each key in a span the earlier of the summary's last index and
the stamp of the loss, and both are true of it. A span never counts as a removal. The log stays bounded, and replication no longer sets that bound.

Unchanged rows inside a span are still dropped, as in a [dense span](s8-many-changes-drop-every-lost-row.md#what-remains). So a long absence from a volume in which thousands of scattered files change still costs many of them.

## Test

`a_file_survives_an_import_from_a_source_that_is_further_ahead…` in the store's `lagging.rs` shortens the exact log to 64 records, and fails if the older rows are dropped.
`summaries_of_change_logs_make_no_import_keep_a_stale_row_or_byte` in `cases.rs` runs the random histories with an exact log of two records. The fix was not run on real nodes, nor at the full length of the log.

## Cost

One more kind of entry in the log, in version 2. Once a copy is that far behind, one digest in every 32,768 records reads as many old ones, and writes a row of up to a few hundred kilobytes. That was not measured.

## Attack

An independent review kept a real replica down for 700,000 records of small overwrites, truncations and removals. Most files changed only in the first 32,000, which lie beyond the exact log. The replica returned and became the primary,
and all 240 files matched a model. No copy was damaged in that run, so the stamps that a summary gives to lost rows were only read, and seemed right.
No change log is written before version 2, and the audit's `q-upgrade` took three nodes back to 0.2 without a loss. Nothing was found.
