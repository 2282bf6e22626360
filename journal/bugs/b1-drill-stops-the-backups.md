# B1. A disaster drill stopped the live cluster's backups

Found by an independent test.

## How it showed

An operator followed "The whole cluster is lost" beside the live cluster. Its last step, `backup run`, succeeded. From then on every scheduled backup of the live cluster was
refused, and a restore gave the drill's stale copy, with exit code 0. The status stayed healthy for three intervals.

## Cause

A repository knows a volume by its path. The schedule already refused to bury another history, but a backup by hand was the way to start a new one, whoever asked.
The drill's `erase` would also have hidden a live user from all restores, and its schedule backed up any volume that only the drill had.

## Fix

A repository has one owner, in the object `owner`. The first backup stores it by a conditional write. A backup checks it again before it writes its manifest, and so does an erasure.
`prune` checks it if the command speaks for a node. Only `--take-over` changes it.

| option | verdict |
| --- | --- |
| Compare with each volume's newest backup, and store nothing | A volume that only the drill has would pass. After a takeover, each volume would need its own. The order between nodes would need a new field, and so a new protocol version. |
| Put the owner in `config` | Operators keep a copy of that, and putting it back would undo a takeover. |
| An object of its own, which the command writes | Chosen. Earlier releases ignore it, so it needs no new format. |

A repository without the object, or with a damaged one, belongs to the cluster of its newest backup. So those of earlier releases go on without any step.

A node that has had backups, and finds another owner, is degraded at once. It looks every 15 minutes, and after any backup that fails. One that has restarted since cannot tell itself from a drill's, and waits three intervals.

A restore in place still leaves its record in the repository. The real disaster needs that before the takeover, and it affects only the restored cluster's own later backups.

Three things are not prevented: a drill that runs an earlier release, one that is a clone of the live cluster, with its id, and a `prune` on a machine without a node ([since fixed](kn6-prune-without-a-node.md)). The runbook says to use credentials that can only read.

## Test

`a_drill_changes_no_backup_unless_it_takes_the_repository_over`, and the tests in `io/backup/src/owner`. The tests that rebuild a cluster now give `--take-over`.
The fix has been read independently, but not attacked on real clusters.
