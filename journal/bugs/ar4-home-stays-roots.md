# AR4. After its marker was removed, a restore left the home root's

Found by the independent test of the fixes of restores at 3b87add7.

## How it showed

A restore was killed, its marker was removed as a refusal advises, and it was repeated. It exited with 0, but the home was root's, had mode 700, and kept 8 temporary files.

## Cause

Only the id in the marker made a temporary name recognisable. Without it those files counted as somebody's, and a directory with other names keeps its owner.

## Fix

A temporary name ends with its restore's id. Any restore removes such a file unless a marker in that directory, or above it, has the id. In place, a directory that is private to the restoring user gets its owner even if it has other names. Otherwise the command says when it keeps another owner.

## Cost

A restore lists every directory that it finds in place, and no longer only when it resumes.

## Test

`a_restore_cleans_up_after_an_attempt_whose_marker_has_been_removed`.
