# O16b. The migration guide switches a user whose mail was not copied

Found by the review of 3d6dfa5, in its part on operation.

## How it showed

Moving `john.doe` with the guide's `move_user` also switched `john_doe` to emberfs, with an empty mailbox. Moving
`john_doe` then did nothing, and succeeded.

## Cause

`docs/migration.md` put the user's name into patterns for `grep` and `sed`, where a dot matches any character.

## Fix

The guide escapes the name with a new function, `literal`. The address that marks a moved user is matched exactly too.

## Test

The case O16b in `testing/reproductions` runs the guide's own lines. It fails at 3d6dfa5, and passes now.

## Cost

None.

## Attack

A second review reran the case and read the change, and found nothing.
