# NT6. `prune` deleted the objects of a running backup's parent

Found by the second independent test of the operator's tools at 1156deb3.

## How it showed

The store stalled a backup's request just after its manifest. The volume moved, and a second backup took that manifest as its parent. The stalled request then failed, and a `prune` ran.
The second `backup run` exited with 0, and none of 35 messages could be restored from it.

## Cause

A backup checks its lock once more after it has written its manifest, and it deleted the manifest after any error of that check.
`prune` spared a lock's parent only if that had a manifest, and the child never looked at its parent again.

## Fix

A manifest is withdrawn only if the store says that the lock is gone. While a lock's parent has no manifest, `prune` spares every object up to that parent.
An incremental backup fails if its parent's manifest is gone when it has finished uploading.

## Cost

One more request for each incremental backup. A backup whose last check has failed is reported as failed, but stays in the list, as it does after a crash at that point.

## Test

Cases NT6a and NT6b, and `a_withdrawn_parent_keeps_its_objects_while_its_child_runs_and_fails_that_child`.
