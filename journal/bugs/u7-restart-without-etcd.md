# U7. A daemon that restarts while etcd is down serves nothing

Found by the review of 3d6dfa5, in its part on what had not been checked.

## How it showed

With etcd down, a node without a copy and then a replica served nothing 12 s after their daemons had restarted. After the second replica's restart, the whole volume stopped.

## Cause

A daemon learned the paths, its peers and the list of revocations only from the map. And a copy followed no primary until it had read the map, in case it had forgotten a vote.

## Fix

The daemon adds every entry of the map and every order to remove a volume to memory that its supervisor holds, before it acts on them. If the map fails before
the next daemon has listed it, that daemon starts from this cache, and from the revocations on its disk. It then knows what a daemon would know that had stayed
up and been cut off. A copy with a [restart proof](c1-restart-beside-dead-node.md) has forgotten nothing, so it follows its primary at once.

**What remains** is a node whose supervisor is new. We kept the cache off the disk, because an older disk would bring back a volume whose removal the node had
confirmed. It would then answer for the directories above that volume, which are no longer pinned, and could give `ENOENT` for fsynced mail ([O5](o5-cut-off-node-hides-files.md)).
A peer would have to vouch for the list, and we have not built that. Volumes that a restarted daemon led also wait for etcd, as every takeover does.

## Test

`daemons_that_restart_while_the_map_is_down_go_on_serving` on real nodes, `a_restarted_daemon_follows_its_primary_while_the_map_is_down` in the replication tests,
and the tests in `map_cache.rs`. The review's case U7 passes. `known_bug_a_node_that_reboots…` shows what remains.

## Cost

The supervisor holds up to twice the map as JSON, and the coordinator makes one write to memory for each entry that it hears. It needs version 2 and a new supervisor.

## Attack

On real nodes, a second review removed one volume with a node's confirmation, and created one and removed another while its daemon was down. The daemon then started twice without etcd.
It served the first directory, gave `EIO` inside the other two and `EBUSY` above them, and hid nothing once etcd was back. The review's case fails without the fix.
A listing that fails half way, and the revocations, were only read.
