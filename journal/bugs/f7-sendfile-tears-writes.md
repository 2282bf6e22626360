# F7. Under the library, `sendfile` gives parts of two writes

Found by the review of 3d6dfa5, in its part on the promises.

## How it showed

While another node overwrote 64 KiB in single writes, about 40% of the `sendfile` calls for that range gave the start of one write and the end of another.

## Cause

The library copied in reads of 32 KiB. `splice` and `copy_file_range` use the same loop.

## Fix

Each step is now up to 1 MiB, which is the longest atomic read. So a transfer is as atomic as a `read` of the same length.

## Test

`a_transfer_never_gives_parts_of_two_writes`, in `crates/cli/tests/library/lazy.rs`. The review's case passes.

## Cost

A transfer of over 32 KiB maps and unmaps a buffer. One to a socket that takes only part of it has read the rest in vain.

## Attack

A second engineer read the fix, and found nothing. No attack was run.
