# BM7. A slow `open` can miss a removed file

[The independent tests of a3776512](../checks/independent-tests-of-a3776512.md) suspected a wrong answer. It is a needless error, and is open.

## Cause

A lookup does not keep its file. A removed file that nobody has open is reclaimed after 200 ms, or at a quota after 40 ms. Inode numbers are never reused, so a later request to open it gets `ESTALE`, and never another file.
The library then leaves the call to the kernel, which walks the path again once. So the program sees the error only if the file is replaced, and the caller stalls, twice in one call.

A longer grace only makes that rarer. To end it, every lookup would have to keep its file until the kernel forgets it. We did not build that.

## Test

`known_bug_an_open_whose_file_is_reclaimed_twice_succeeds` gives a real kernel that error once, which it hides, and then twice. We did not run the race on a cluster.
