# A running restore brought back an erased path, and succeeded

A lead of the independent test of the operator's tools at a3776512.

## How it showed

In a test of the backup crate, an erasure was recorded after a restore had begun. The target got the erased file.

## Cause

A restore reads the erasures only as it opens each backup.

## Fix

It reads them again at its end, and fails if a new one concerns its path.

## Cost and limits

Two more listings for each volume. The files stay in the target until the operator removes them, since a restore removes no file that it has published.

## Test

`a_restore_fails_if_its_files_are_erased_while_it_runs`.
