# OP5. A restore of one volume at a time lacked a moved mailbox

Found by the independent test of the operator's tools at 1156deb3.

## How it showed

A home moved from `/a` to `/b`, and only `/a` was backed up again. The runbook's two restores both exited with 0, without a note, and none of the 30 messages was in the new cluster.

## Cause

`restore_maybe_moved` compared only the backups that it restored. With one volume there was nothing to compare.

## Fix

A restore of a whole volume also plans the restore of `/`, to learn the other volumes' backups. Where the new cluster has backed one up already, it goes back to the old cluster's.
In place it then restores what may have moved. Elsewhere it only warns, since a copy of one volume should equal that volume. If another volume's backup cannot be read, it warns of moves since 1970.

## Cost

Each such restore reads every volume's newest manifest, so the requests for a whole site grow with the square of its volumes. A volume that is restored in place in a live cluster gets a directory of expunged mail to delete.

## Test

`the_restore_of_one_volume_keeps_or_reports_what_may_have_moved_to_another`.
