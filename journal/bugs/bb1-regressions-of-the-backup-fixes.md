# BB1 to BB7. The fixes of backups and erasures had seven regressions

Found by the independent test of those fixes at 483f3a9e.

## How it showed

| id | what happened |
| --- | --- |
| BB1 | `undelete` brought back a linked file that release 0.4 had erased. |
| BB2 | It silently left out one of two links with the same name in `new` and `cur`. |
| BB3 | An index with `EIO` stopped `prune`. |
| BB4 | `verify` took what release 0.4's `prune` had removed for lost. |
| BB5 | A failed restore left markers in whole volumes that it had not touched. |
| BB6 | A volume could forget an erasure after 512 more. |
| BB7 | `verify` failed while etcd was down. |

## Cause

Each fix had covered more than its own case. We had accepted BB1, BB4, BB6 and BB7 as costs.

## Fix

For a file, its path's record of an erasure is enough again. `undelete` drops only a message's other names, and reports them. `prune` keeps a backup whose successor it cannot scan.
A volume that has files is marked only during its own turn. A volume keeps 2,048 records. `verify` warns if it cannot ask the map, since it must work without a cluster.

## Cost and limits

Only a cluster at version 4 enters backups as done, which mends BB4 for upgrades and rollbacks. It remains for the old command after `finalize`. The only witness that the old `prune` would delete is an object among the packs, which no manifest could then name. We kept the fix, since a false alarm is better than a missed loss.
After the erasure of a single file, `undelete` again leaves out a file of that name in another directory that has taken the path.

## Test

Cases BB1 to BB7. The same test found BB8, a gap in the fix of RT1: a marker's text cannot hold a path that is not UTF-8, so such a marker now always counts.

## Why BB4b stays

The old `prune` only deletes. So it leaves, byte for byte, the repository that the loss of the same objects would, and no `verify` can pass the one and fail the other.
It reads nothing that the old `restore` does not, except locks, which last six hours. So only a new format could stop it, and that would stop the old `restore` too.
