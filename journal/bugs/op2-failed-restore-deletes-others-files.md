# OP2. A failed restore deleted others' files

Found by the independent test of the operator's tools at 1156deb3.

## How it showed

A restore made `DIR`, another node saved ten messages there, and the store then refused a read. All ten were deleted. So was a second restore's finished result below `DIR`.

## Cause

`Target::remove_if_new` took all that was in a directory which it had made for its own.

## Fix

That function is deleted. A restore removes only its temporary files and its marker. A failed one leaves `DIR`, and can now be resumed there. The marker records whether `DIR` is to get the backup's owner and mode,
because a name that somebody adds between two attempts would otherwise leave the home to root.

## Cost

The operator must remove the directory of a restore that is given up.

## Test

`a_failed_restore_leaves_what_it_has_published_and_what_others_have_added`. Two older tests asserted that `DIR` was removed, and now assert that it has its marker and no wrong file.
