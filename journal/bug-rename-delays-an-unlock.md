# Under the library, a rename keeps another thread's `flock` past its close (V26)

Found by a tester who attacked [the fix of the paths in `/proc`](bug-l16-small-differences.md), which caused it.

## How it showed

One thread repeated `open`, `flock` with `LOCK_NB` and `close`, while others of low priority renamed an unrelated file. Of 13,066 calls, 1,675 were refused although nobody had the file open.

## Cause

After a rename, the library looked at the kept path of each lazy file, and held a counted reference to the file meanwhile. If another thread closed the file just then, the lock was released only when the renaming thread ran again.

## Fix

A kept path is only a hint, and the table's memory is never freed. So a rename or a `chdir` now reads and writes the paths without a reference.

## Test

Case V26, which is the tester's script. It is a race, and failed without the fix.

## Cost

None.
