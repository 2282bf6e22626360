# TC1d. A peer that heard only the replaced server counted it

Found by the independent test of the core at 447e5fa2, as the rest of [TC1](tc1-replaced-server-boots-again.md).

## How it showed

A new server had node 2's files and address. The old one booted, and reached only node 1 and etcd. The network then split between those two and the rest. Both sides had a quorum, and 18 of 18 confirmed messages were lost.

## Cause

Nothing that the peers share said which of the two was node 2.

## Fix

We had tried to tell which server is the right one, and that cannot be done: the old one looks like a first disk that is back after a repair. But it does not matter. Either is a node that starts with an old disk (R13),
so it is enough that the peers agree on one.

- A node's entry in the map has a *tenure*: a generation, and a server's id. The id is a hash of the machine's id and of the inode and birth time of `data_dir`. It is the top 24 bits of each incarnation, so no message changes.
- A peer takes replication's messages only from the server that the map names.
- A daemon that finds another server named takes the node over, once, and only if none of its copies counts from the start. It then has to catch up with the current primary, which has dropped the other server by then.
- A node that finds a later tenure than its own stops.
- A claim fails unless its node has heard of every takeover, so no later primary counts the displaced server.

The generation is at least the date, and is merged apart from the entry's version. So neither a restore of etcd nor an operator's change brings an old one back.

| option | why not |
| --- | --- |
| A tenure for each boot | Every reboot would need a write to etcd, be sent to every node, and wait for the primary's watch. It would also cover a clone of a whole disk with its machine id, which this does not. |
| The generation in the greeting | A daemon would need etcd before its first connection, and the frozen hello has no room. |

## What the independent test of this fix found

**A revoked server took its node over (XC1).** If etcd still let it write, it stopped its sound replacement. A server now checks the map's revocations first, and a revoked one takes nothing over. Case XC1 shows it.

**A displaced server that could not reach etcd still opened sessions (XC3).** The two servers replaced each other's, and both gave stale reads. That was older than the fix.
A primary now opens a session only for the server that the map names, and lets that of the displaced one expire. Case XC3 shows it.
It cannot tell who opened a session that it has inherited in a takeover, and a daemon without its copies names no server. By reading, those two can still give such reads (TC1g).

**After a restore of etcd, a new disk kept the other nodes from listing the map (XC5).** A listing ends by writing back what the map has lost. Those swaps were still guarded by what the *last* watch had heard, so after a takeover each listing failed.
The guard now follows the listing before anything is written back. Case XC5 shows it.

## Cost

One write to the map for each node at `finalize`, and one for each new server or disk. Its copies and its calls wait while etcd refuses that write, or while their primary is cut off from etcd.
At first the unit restarted a displaced server, which then took the node back, so that the two stopped each other in turn (AS2). Such a server now exits with 71, and the unit leaves it off. A reboot still takes the node back once.

## What remains

At first nothing was named before `finalize`, and a clone of a whole machine, block for block, had the same id (TC1g). The first went with version 3. For the second, the id now also covers the firmware's UUID, which a hypervisor draws anew for a clone.
That changes every server's id once, at its first reboot after the upgrade, which costs one write to the map. A clone that keeps the UUID too has only the defences of TC1. The stale reads above are now listed as TC1h.

## Test

Case TC1d, which now makes the partition and counts the messages. It lost 18 of 18 at 20302243. Also `a_copy_on_another_server_than_the_map_names_confirms_nothing` in replication,
`a_claim_fails_until_the_watch_has_passed_on_the_latest_tenure` and the tests of `tenancy.rs` in the map. The simulator has no second server.
