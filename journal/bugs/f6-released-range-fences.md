# F6. A process that has released its byte-range lock is still fenced

Found by the review of 3d6dfa5, in its part on the promises.

## How it showed

A process locked a byte, unlocked it, and kept the file open. At the next reload all its descriptors on the volume failed with `EIO`.

## Cause

The route forgot a holder only on an unlock of the whole file.

## Fix

The route keeps each owner's ranges (`route/holdings.rs`), and forgets the holder when none is left. If the replies to a grant and an
unlock cross, it keeps the range, which errs on the side of fencing.

## Test

`locks::a_process_that_has_unlocked_each_of_its_ranges_is_not_fenced_when_the_session_ends`, which also checks that one byte that is
still locked does fence. The review's case F6 passes.

## Cost

None.

## Attack

A second review read the fix, and found nothing.
