# E15, K28. A lock file had two holders if its maker's node did not list its name

Found by the review of 3d6dfa5, in its part on the engine.

## How it showed

The primary listed the name in `lock_files`, and node 2 did not. After a cut of node 2 the file was removed, and its
holder went on unfenced beside the next.

## Cause

The primary removed a file by its own list, while the holder's node fenced by another.

## Fix

The maker's node says that a call makes a lock file, and only then does the primary record a holder (see H4). So a file
is removed only if its maker is fenced.

## Test

`a_lock_file_is_not_taken_from_a_holder_whose_node_does_not_list_it` in the engine's `directed/lock_files.rs`. The
review's case now passes.

## Cost

It needs version 2. Where the lists differ, a dead holder's lock file stays until its program overrides it.

## Attack

A second review read the fix, and found nothing.
