# H4. A lock file was taken from a live holder, who was not fenced

Found by the review of 3d6dfa5, in its part on the project's history.

## How it showed

Node 2 held `dovecot-uidlist.lock`. Node 3 touched it, and later restarted. A second process then got the lock while the
first went on writing.

## Cause

The primary took the last session that had changed the file for its holder.

## Fix

When a create or a link makes a lock file, the primary records in the inode which name is the lock and which session holds it (`LockMark`),
and goes only by that. Only that name is ever removed for a lost holder. The mark ends when the name is removed or renamed, and until then a
further link to the file is no lock. The exit of a holder that was overridden does not touch a later lock of the same file.

## Test

In the engine's `directed/lock_files.rs`: `a_lock_file_stays_with_its_holder_whoever_else_changes_it`, the three tests
`a_file_that_is_linked_as_a_lock_again_*`, and the four that make a hard link to a lock file. The review's case now passes.

## Cost

It needs version 2, and a cluster at version 1 behaves as before. The holder is kept in a field that only directories
used, so no encoding changed. A lock file that was made before `emberfs finalize`, or renamed into place, is not removed
when a session ends, and is left to its program's own timeout.

## Attack

The first fix recorded only the session, and any later name cleared it. Two reviews found that `cp -al` could then take a lock from its holder.
The repairs for that made a lasting file count as a lock only the first time that it was linked, and could leave it marked as disowned for good.
All of these came from tying the holder to the file instead of to one of its names. Another review read the mark that names the lock, for renames, exchanges and late disowning, reran the original cases, and found nothing.
