# B4. Losing every copy of a volume fired no critical alert

Found by an independent test.

## How it showed

Two minutes after a whole cluster was lost, Prometheus had only warnings. The dashboard showed 0 volumes unavailable, and 0 short of a copy.

## Cause

Only a volume's own nodes report it, so its series vanish with the last of them. Every rule and panel looked for a series with the value 0. An alert that two lost copies had fired even ended when the third was lost.

## Fix

| rule | sees | misses |
| --- | --- | --- |
| `EmberfsVolumeSilent`: the volume had series within an hour, has none now, and two of those nodes are down | which volume it is | a loss after that hour, and nodes that run without their disks |
| `EmberfsVolumesMissing`: the new metric `emberfs_cluster_volumes` exceeds the volumes that have series | any loss, for as long as it lasts | the volume's name, and the loss of every node |
| `EmberfsClusterDown` | that last case | |

The panels subtract the sound volumes from the cluster's count.

We rejected three others. A series for every volume from every node would grow with the square of the fleet. A window of days would read hundreds of millions of samples at each evaluation.
A recording rule that remembers each volume could not tell a removal while its nodes are down, and the dashboard would depend on it.

## Test

Two groups in `alerts-test.yml`, and `the_dashboard_counts_the_volumes_whose_nodes_have_all_gone`.
