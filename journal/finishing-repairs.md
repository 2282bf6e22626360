# Finishing every repair

## The problem

The planner chose by the map, which says where a node is, and not whether it is up or has room. Independent checks found it circling a dead rack ([CR2](bugs/cr2-lost-rack-gets-no-thin-copy.md)),
and waiting for an owner that could never be seated ([CR6](bugs/cr6-bare-owner-is-never-rebuilt.md)). Its tests had steps that succeed at once.

`placement/tests/faults.rs` now runs every primary's planner in random fleets of 6 to 80 nodes, with three to five uneven racks, or three or four sites. Nodes, racks and sites die, disks fill, slow disks die, and nodes are drained.
Copies take time and fail as real ones do, but replication itself is only sketched. It holds the planner to three rules:

1. A dead member's seat is lent within 50 s of being due, if two nodes of the group could take it.
2. No site ever has two full copies.
3. Once faults end, every volume has three full copies in three racks or sites, within four graces and twelve times a copy's duration.

The tests run 200 seeds. The old planner failed 41 of them: 8 by rule 1, and 33 by rule 3. The new one has passed 5,000.

## Which nodes to try

| option | outcome |
| --- | --- |
| Avoid a failed node for longer | Each try still costs 4 s, so a rack of 100 takes seven minutes. Kept only for nodes that answer and then fail. |
| Probe the whole fleet | 1,200 probes a second from every primary that has lost a replica. Not built. |
| Probe the group | A group has two nodes of a rack, so the choice goes on to unprobed ones in other groups. |
| A shortlist, only without sites | Our first version. We took a group to be enough with sites. Two seeds of 300 had four sites, and circled a second dead one. |
| **A shortlist always** | The best 32 nodes, with at most 12 of one rack or site, and the group too for a loan. Only these can be chosen. |

A node is down once it owes three answers, and says with its answer if it has no room. One that has not answered yet may be tried, so a drain begins at once.

## Copies that share a rack

While one of three racks is down, a rebuild must share another. Only `rebalance` undid that, so rule 3 could not hold.

| option | outcome |
| --- | --- |
| Do not rebuild, as for a lost site | Old mail would stay on two copies until an operator drains the rack. |
| Undo only what this planner has done | It forgets that at each change of primary. |
| **Separate any two** | Chosen. It waits until three quarters of the better nodes have been up for the grace, and moves one copy at a time on each primary. |

The price is that an operator can no longer keep two copies in one rack. `status` has always called that degraded. Case RK1 has a rack die and return.

## An independent check

On real nodes a loan cancelled a `volume move`, which still arrived, also beside an owner that kept dying. The command's next request can come between the cancellation and the loan, which delayed that by 0.4 s.
A `rebalance` that raced with the separation ended, with every copy in a rack of its own. A second one would have moved 2 of the 11 volumes.
After the death of one node in three, `drain` returned only once the new node's copies were full (OT1), at version 6, at version 5, and with release 0.6 on that node.
