# E12. Overwriting a sparse file gives `EDQUOT`

Found by the review of 3d6dfa5, in its part on the engine.

## How it showed

Under a quota of 1 MiB, the 256th write to the same 4 KiB of a sparse file failed. A file that was punched out in pieces still counted almost whole.

## Cause

A file's stored bytes were only estimated. Each write added its length, up to the file's size.

## Fix

A call that overwrites, punches or truncates a file with holes counts the data that it replaces, as `SEEK_DATA` finds it (`count_data` in the `fs` crate). It waits for the disk only for a write that
would otherwise exceed the quota, and for a punch in a volume that has one. Otherwise what is not in memory is taken for a hole, so the count is never too low, and no write that has already returned waits for a read.

## Test

`a_file_with_holes_counts_only_its_data_however_it_is_overwritten_or_punched`, and the case E12. The random tests of that crate check that the count is never below the data.

## Cost

Such a call reads the index. A file can still count for more than its data after cold overwrites, or where one call spans more than 64 holes.

## Attack

A second review made random writes, punches and truncations to twelve sparse files from two machines, with pauses for digestion. In 8,400 comparisons `st_blocks` was never below the data.
That run had no quota and no fault.
