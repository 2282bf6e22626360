# S8 again. Before `finalize`, an import still dropped data that may have been current

This is what [the withheld import](s8-import-withheld.md) left.

## How it showed

At version 2 or 3, a copy caught up from a damaged one without a change log, and replaced its own sound message with the damage.

## Cause

Only a chunk of version 4 names the damage that may not have changed. An earlier chunk names none, and the importer believed that.

## Fix

An import that begins before version 4 doubts all the damage in its chunks, and is withheld if the copy has any data there. No message changes, so the source may run any release.

## Cost

Until `finalize`, a copy also waits for data that is in fact outdated, until a source is sound or the operator runs `accept-loss`. So BJ3 is likelier then.
A node that still runs an earlier release imports as before.

## Test

`a_file_survives_an_import_from_a_source_that_names_no_doubts`.
