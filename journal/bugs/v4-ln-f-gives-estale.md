# V4. `ln -f` gave `ESTALE` while another machine wrote to the file

Found by a review of [the fix for racing renames](lookup-before-rename-or-rmdir.md#attack).

## How it showed

`ln -f` renames one link of a file over another. On the bare mount that failed in about 180 of 200 calls, beside a steady appender on another machine.

## Cause

If a rename's two lookups find one file, the kernel succeeds without a request. The mount allowed that only if the file's time of change was the same in both, since another machine could have renamed the file in between.
But a write changes that time too.

## Fix

If the file has several links, the mount makes one more call, `Op::LookupLink`. The primary looks up both names in one step, and gives `ESTALE` unless they lead to one file.
At that moment the rename was right to do nothing. No lease answers this call.

At first we made that call only if the time had changed. But in a contest for a token with a second link, the old rule gave one false winner in 4,350. By reading, changes that the primary makes in one turn have the same time,
so an equal time proves nothing. That rule is now used only before version 2.

An earlier repair looked the names up again one by one. A file that was renamed back and forth passed that check, so two racing renames both succeeded, and we undid it.

## Test

`a_rename_between_two_links_succeeds_while…` in `fuse/tests/mount/moves.rs` fails without the fix. `a_file_that_other_machines_rename_back_and_forth…` guards against the earlier repair's bug, and `a_file_that_is_renamed_without_a_change…` against the old rule's.
`two_names_count_as_links_only_while…` is among the engine's directed tests.

## Cost

Such a rename takes one more round trip. The call is new in version 2, so a cluster keeps the needless `ESTALE` and that rare false winner until `emberfs finalize`.

## Attack

A review renamed one link over another 4,595 times on two nodes, beside an appender on a third, with no error. Before the fix each process failed within its first five calls.
Five processes on three nodes contended for a token with a second link, and none of 6,091 winners was false. Of 34,604 attempts 143 gave `ESTALE`, as a call that loses twice may. Version 1 was only read.
