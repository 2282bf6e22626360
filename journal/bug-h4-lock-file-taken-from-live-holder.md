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

A third engineer attacked that repair in the directed rig. A link to an ordinary name cleared the holder, and the next `cp -al` then took the lock. A link to a file that
already has several names is now no lock either (`a_lock_file_that_has_another_name_too_is_not_taken_by_a_hard_link`). Three faults remain. By reading, Dovecot's own locks
meet only the first, since it makes a new file for each.

- `cp -al` still takes a lock file that has one name and no recorded holder, for example because it was renamed into place or made at version 1
  (`known_bug_a_lock_file_with_no_recorded_holder_is_not_taken_by_a_hard_link`).
- A program may lock by linking the same lasting file each time. Only its first link now counts as a lock, so the later ones outlive their holders, who are not fenced
  (`known_bug_a_file_that_is_linked_as_a_lock_again_goes_when_its_holder_exits`). The repair for `cp -al` brought this.
- If that first holder exits with the lock, the file stays marked as disowned, and the next lookup takes it from every later holder
  (`known_bug_a_file_that_is_linked_as_a_lock_again_is_not_taken_for_its_last_holders`).
