# SH5. A dead maker's lock file did not disappear

The independent test of sharing between machines found this at 1156deb3.

## How it showed

Six seconds after the maker of a `dovecot-uidlist.lock` was killed, a listing still had the name, and `rmdir` gave `ENOTEMPTY`. A lock file that was put in place with `RENAME_NOREPLACE` stayed for good.

## Cause

Only a lookup removed an abandoned lock file, and only a create or a link recorded a holder.

## Fix

A listing removes the abandoned lock files on its page, and so does any call that would give `ENOTEMPTY`. A holder's session can end without any change to the directory,
so no node or process caches a listing that has a lock file.

From protocol version 4, a rename with `RENAME_NOREPLACE` records its caller as the holder. So does a rename by which a holder replaces its own lock file. The primary then answers with the file, which the route needs
when the holder exits. Any other rename excludes nobody, and makes no lock. A directory or a symbolic link has no room for a holder in its inode, and is still no lock file.

## Cost

Each listed name is compared with `lock_files`. A directory is listed at its primary while it has a lock file.

## Test

`a_dead_holders_lock_file_is_not_listed…` and `a_lock_file_that_is_renamed_into_place…` in the engine, and the cases SH5a and SH5b.
