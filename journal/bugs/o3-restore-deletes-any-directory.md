# O3. A failed restore deletes any directory, as root

Found by the review of 3d6dfa5, in its part on operation.

## How it showed

Root restored into a new directory in a user's home. The user exchanged it for a symbolic link and made the restore
fail, and the clean-up emptied another user's mailbox. It also emptied an existing directory whose `stat` had failed at
the start.

## Cause

The restore took a directory for its own if `Path::exists` was false, and removed it by its path.

## Fix

The directory is the restore's own only if its `mkdirat` succeeded, and what was then opened is empty and belongs to the
caller. It is emptied through that descriptor, and removed through its parent's. The walk to the target also reads each
symbolic link itself, so a link of root's no longer leads through another user's (one of the faults of O16a).

## Test

`a_failed_restore_removes_only_the_directory_that_it_made` and
`a_link_of_roots_does_not_lead_the_restore_through_a_link_of_another_user` fail at 3d6dfa5. The case O3 passes.

## Cost

None.

## Attack

A second review reran the case and read the change, and found nothing.
