# Balance: leveling without sites, and weighing load and bytes

## Leveling without sites

After the runbook's rolling reload of five servers, one led 11 of 17 volumes and another none, and `status` said healthy. The [leveler](sites.md) ran only with sites, because it would undo an operator's `volume move`.

| option | why not |
| --- | --- |
| Level every volume, as with sites | A volume that was created on its users' server, or moved there, would leave it within a minute. |
| Store each volume's home in the map | The entry is frozen, and it would take a write to etcd for each move. |
| Let a node ask for the volumes that it had | A rolling restart erases that memory. |
| Say in a handover why it is made | That changes a message of replication for the sake of placement. |
| **Move only displaced volumes** | Chosen. |

A volume is displaced unless it is in its first epoch, or an operator chose its primary. The node that takes an operator's order tells the new primary, which remembers that for as long as it leads the volume.
If that message is lost, the volume may be moved again, and nothing worse. A restart forgets the choice, but it also hands the volume over, which displaces it anyway.

In the model of `tests/sites.rs`, with 32 volumes for each node and one restart after another:

| nodes | volumes that a node led afterwards | four minutes later | handovers |
| --- | --- | --- | --- |
| 5 | 0 to 74 | 32 | 119 |
| 24 | 0 to 76 | 32 | 509 |

A node gets back its share, and not the same volumes.

## Uneven racks

With racks of 2, 2 and 1 servers, the lone one held all 18 volumes and the others 9. No move can help, so `status --cluster` and `rebalance` say so, from a ratio of 1.5 on. They compute it from the racks' sizes alone.
