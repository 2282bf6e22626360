# O1. One disk or server of an earlier cluster destroys a new one

Found by the review of 3d6dfa5, in its part on operation.

## How it showed

A server of a new cluster started on the disk that the old cluster had left (O1). Its higher epochs won, and its files and removals replaced the new
cluster's. An old server that was switched on unchanged did the same through the new etcd, although its peers refused its certificate (O1v).

## Cause

A cluster was known only by its name, and `init` names every cluster `mail`.

## Fix

`init` draws a random id. It is in `identity.toml`, in the greeting between nodes, in the backups, and in every entry of the map, so the check needs no
key that an empty or restored etcd could lack. A node lists the map before it writes to it, and an entry with another id fails that listing, and any swap.
Entries with an id have format 2, which release 0.2 refuses, so a server that still runs 0.2 cannot write to a new cluster's map either.
A node of a cluster with an id also refuses a used directory that has no identity.

## Test

`identities::the_disk_of_another_cluster_of_the_same_name_is_refused_even_without_its_identity` in the daemon,
`a_node_neither_reads_nor_repairs_the_map_of_another_cluster_of_the_same_name` in the map's `backends`,
`a_peer_of_another_cluster_is_refused_even_if_the_names_are_the_same_and_long` in `net`, and
`two_clusters_that_are_founded_with_one_name_are_told_apart` in `operating`. The review's cases O1 and O1v pass.

## Cost

`cluster_id` is new in `cluster.toml` and `config.toml`, and the map's entries have a new format in new clusters. An entry that is written by hand
needs the id. `emberfs dev` draws a random name, and so needs none.

**What remains.** A cluster that 0.2 founded gets no id, even when it is finalized. It cannot harm a new cluster. To tell two such clusters apart, a node that starts
at version 2 records the authorities that it trusts, and refuses a directory that was used under others (`a_finalized_cluster_of_release_0_2_is_told_from_another…`). A node that was down throughout a rotation of the authority
needs that record deleted.

A disk that 0.2 wrote is [told by its list of revocations](o1b-disk-of-a-namesake.md). One that has no list holds only the cluster's name and the node's number, so no later release can tell it from the node's own disk
before an upgrade. Refusing all such disks would refuse their clusters' upgrades (`known_bug_two_clusters_of_release_0_2…`).

A server that still runs 0.2 writes entries that are the same, byte for byte, as those of its namesake in the other cluster, and its code cannot be changed. Until a cluster is finalized it must accept such entries from its own servers, so no fix exists for that time.
A finalized cluster could be given an id and a key, and then refuse them. That needs a new secret on every server, and a change of every entry while some nodes are down. It has not been built. Give each such cluster its own prefix or users in etcd.

## Attack

A second review read the change, and found nothing.
