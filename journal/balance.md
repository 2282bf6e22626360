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

## The attack

Another reviewer ran 16 writers that held locks in 8 volumes, through a kill, a restart, a cordon and its end. Each took 3 to 5 moves, none was undone, and no call failed.

## Load and bytes

`rebalance` counted volumes, so a node with a mailing list's volume led as many others as its peers, and a disk of half the size got as many copies.

**Load** moves only by swaps, between two nodes that have both volumes. Giving a busy node fewer volumes would be better for a very busy one, but the leveler would undo it. A swap needs a gap of 200 calls a second and a fifth of the load,
so that noise moves nothing. The rate is each primary's mean of five to ten minutes. Two surveys some seconds apart would have caught one burst, and a mean since the promotion would have compared a day with a night.

**Bytes** replace the count of copies in the search that was there. A copy weighs one, and one more for each 32nd of an equal share of a disk. So a new cluster is spread by number, as before.

These are from `tests/placement.rs`, with eight volumes for each node, whose sizes and loads differ by up to a hundred times. A quarter of the disks are twice as large.

| nodes | a node's calls a second, before and after | its disk's fill, before and after | copies moved |
| --- | --- | --- | --- |
| 6 for load, 12 for bytes | 2,460 to 6,160; 3,800 to 4,220 | 17 to 68%; 39 to 41% | 90 of 288 |
| 1,200 | 640 to 9,160; 2,380 to 6,020 | 11 to 89%; 28 to 52% | 8,689 of 28,800 |

Neither moves anything from one group to another, which probably explains what remains at 1,200 nodes.

## A second rebalance

In one of two runs of the suite, a second `rebalance` under load did not say that the volumes were even, so a script that repeats it might never end. For a while load counted only on request. Reading the code showed two causes.

- A new primary gave the rate of its first seconds, with the backlog of the handover in it. It now gives none until it has led for five minutes, and a node with such a volume takes part in no swap.
  Passing the rate on with the handover would need a new message, and a takeover would still lose it.
- A swap turns a primary's copy into a replica, which the search by bytes may then move. The two searches now alternate until neither changes anything.

`tests/placement.rs` has both. A load that drifts across the threshold between two runs still causes a swap, as it should.
