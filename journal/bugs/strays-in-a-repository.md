# A stray file in a repository failed every command

Found by an independent test.

## How it showed

A `.DS_Store` or a directory `@eaDir` in a repository failed every command, or made `prune` report live data as freed.

## Cause

Each user of a listing parsed it in its own way. `known_volumes` took any file's directory for a volume, and a listing goes to any depth. So `manifests/.DS_Store` made a volume
that seemed to have every other volume's objects, and no manifest that needed them. `prune` deleted nothing only because it built each name anew, with the wrong prefix.
A copy such as `ID_0` in `@eaDir` also gave its size to the real object.

## Fix

`names.rs` knows the form of every name that we write, and `Storage::list` returns no other. A name must be spelled exactly as we would spell it, since the parsers take more: a lock with ` (1)` after it was a lock without a parent.
The walk of a directory enters no other directory, so an unreadable `lost+found` or a link in a loop does not matter. A list of known strays would never be complete.

A directory beside a staged catalog also blocked every later write of that catalog. It is now evicted like a file.

The S3 client refuses a whole page of a listing if a key has a control character or an empty name. We would have to parse its answers ourselves, and left that: the error names the key.

## Test

`other_programs_files_change_no_answer_and_are_left_alone`, `only_the_names_that_we_write_are_objects` and `a_listing_has_no_markers_of_folders_nor_other_programs_files`.
An independent test of the fix tried strays in every directory, among them FIFOs, dangling links and names with newlines, and found no fault.
