# O4. A stolen `seal.key` could not be changed

[The first fix](o4-map-erases-volume.md) sealed the map's entries. The cluster's id is derived from the key, so a thief kept it for the cluster's life, and only etcd's access control shut the thief out.

## Options

| design | verdict |
| --- | --- |
| Seal with one key and accept two | Needs three rounds of copying: accept the new, seal with the new, drop the old. |
| Seal with both keys meanwhile | Two rounds, like the authority's rotation, whose commands it shares. Built. |
| Send the new key over the nodes' connections | No copying, but a thief who is not yet revoked receives it too. |
| Make it part of every `keys rotate` | The runbook's present steps would stop at `retire`. So it is the option `--seal`. |

## Fix

`keys rotate --seal` adds a numbered key, once the cluster is at version 5. `keys retire --seal` waits until every node reports that key, seals each genuine entry with it alone, and drops the old one.
A later key carries a check of its number and the cluster's id, so a wrong or mistyped file is still refused before the map is read.

The first sketch had a hole. To a server that returns with the old file, every entry would look forged, and a node puts back what it remembers over a forged entry. It could so have claimed an epoch twice.
A seal therefore names its key's number, and an entry under a later key is an error, like another cluster's.

## Test

`a_stolen_seal_key_forges_nothing_once_it_has_been_rotated_under_load` forges an entry before the rotation and after it. It hands a volume around after each node's step, beside deliveries.

## Attack

An independent test rotated twice under deliveries, with a node cut off from etcd, a node restarted on the old file, old copies of the administrator's directory, and a snapshot of etcd from before. Nothing was lost.
It found that `keys reload` took a retired key back, and by reading that a repeated `migrate` wrote the first key over a later one. Both are fixed, the second without a test.
A writer to etcd can stop listings with a seal that names a later key, as it already could with another cluster's id.

## Cost

An entry that was written with both seals costs its next swap one more round trip. A snapshot of etcd from before the rotation counts as an empty map.
A cluster with `plaintext = true` cannot rotate, since the command cannot ask its nodes. There anybody can act as a node.

## What remains

A thief can forge until the key is changed, and the change seals again whatever was forged by then. The two expected failures stay.
