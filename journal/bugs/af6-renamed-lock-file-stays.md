# AF6, AF7. A lock file outlived its maker after a rename

The independent test of fences at 76abf206 found both.

## How it showed

Under the library, a holder renamed its lock file onto another name of the same file, which does nothing. After that nobody could remove the lock, even once the holder had exited (AF6).
This was a regression from the fix of [SH3](sh3-lock-file-released-twice.md).

With `*.lock` listed, a process moved `tmp.lock` to `box.lock` with `RENAME_NOREPLACE`, and exited. `box.lock` stayed (AF7).

## Cause

The route forgot a lock after every successful rename, but in AF6 the primary had kept the mark. In AF7, a rename from a lock file's name never made a lock.

## Fix

The primary answers a rename that leaves a lock in place with the file and its mark, and the route then keeps the lock. A rename with `RENAME_NOREPLACE` moves a holder's lock to the new name.

A holder of two lock files got `EBUSY` for a rename of one over the other (AF7b), since a request has one bit for "the caller holds this name". From version 4 on, a premise speaks for the second name.
A hard link to a lock file stays an ordinary name, as documented.

## Cost

A route of release 0.4 would not understand that answer. So until version 4, the rename that would do nothing gives `EBUSY`.

## Test

The cases AF6, AF7a and AF7b failed before the fix. The engine has `a_rename_that_does_nothing_leaves_a_lock_file_with_its_holder` and `a_lock_moves_with_a_rename_that_replaces_nothing`.
