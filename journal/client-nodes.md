# Nodes that hold no copies

**The problem.** A drained node already worked as a client. But its absence degraded the cluster, it needed a rack and a site, it took a place in a group, and `drain --undo` gave it copies.

| option | for | against |
| --- | --- | --- |
| A fourth `MemberState` | It says what it means. | Each of the many tests of the state would need a new look, and release 0.5 could not read the list of nodes. |
| A drained node with a mark (chosen) | Every rule that keeps copies off a drained node applies unchanged. A program that ignores the mark sees a drained node. | The state's name in the JSON is `draining`. |

`Fleet` leaves clients out of its groups and sites, so they change no placement, and no server waits for them after a restore of the map. Release 0.5 would take a client for a server without a site,
and stop placing by site. So `enroll --client` needs version 5.

A client caches the map and speaks the protocol. So `finalize`, the map's restore and the release of a removed volume's directory wait for it, as for any node.

It has a node's certificate, and so can reach every file. Peers believe the user ids that it reports, so a narrower key would need checks that the protocol lacks.
It only does without the key to the backups.

Nothing was measured. Case CN1 and `clients_change_no_placement_and_fill_no_group` test it.
