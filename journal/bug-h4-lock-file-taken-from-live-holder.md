# H4. A lock file was taken from a live holder, who was not fenced

## How it showed

Node 2 held `dovecot-uidlist.lock`. Node 3 touched it, and later restarted. A second process then got the lock while the
first went on writing.

## Cause

The primary took the last session that had changed the file for its holder.

## Fix

The primary records the holder's session in the inode when a create or a link makes a lock file (`Inode::lock_holder`),
and goes only by that. Any later name that the file is given clears it.

## Test

`a_lock_file_stays_with_its_holder_whoever_else_changes_it` in the engine's `directed/lock_files.rs`. The review's case
now passes.

## Cost

It needs version 2, and a cluster at version 1 behaves as before. The holder is kept in a field that only directories
used, so no encoding changed. A lock file that was made before `emberfs finalize`, or renamed into place, is not removed
when a session ends, and is left to its program's own timeout.

## Attack

A second engineer found that `cp -al` of a Maildir made the copier the holder of its lock file, so that the copier's
exit removed the lock. A link to a file that has a holder is now no lock
(`a_hard_link_to_a_lock_file_does_not_take_it_from_its_holder`). A second copy during one hold did the same in the next round, so the file now stays marked.
Such a file still goes when its holder exits, but no
longer when its holder's session ends.
