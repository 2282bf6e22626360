# RT5 and RT4. `undelete` brought back a spent marker, and a message twice

Found by the independent test of the operator's tools at a3776512.

## How it showed

After a restore in place, `undelete` of the home brought back `EMBERFS-RESTORE-INCOMPLETE`. Later backups then counted as half restored, and a restore with `--overwrite` read the old backup (RT5).
A message that was undeleted, read and removed again came back in both `new` and `cur` (RT4).

## Cause

The trash keeps a marker like any file, and does not record that a removal has been undone.

## Fix

A restore empties its marker before it removes it. `undelete` passes over a restore's temporary files, and over a marker unless that was in force when its directory was removed.
Of one message's removals from a Maildir's `new` and `cur`, only the last counts.

## Cost and limits

A marker that release 0.4 or an operator has removed still comes back if its directory is removed too, and `--since` covers both. Outside a Maildir, a file comes back under each name that it has lost, as hard links must.

## Test

Cases RT4, RT5a and RT5b, and `a_finished_restores_marker_does_not_come_back_with_its_directory`.
