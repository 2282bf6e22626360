# K59. Nodes with conflicting lists of revocations each accept a revoked certificate

Found in development, and listed among the known issues of 0.2.

## How it showed

It was found by reading. If an authority that had been restored from a backup signed a list without an earlier
revocation, a node with either list refused the other. Each accepted the certificates that only the other list revoked,
and they overwrote each other's list in etcd without end.

## Cause

A node kept one list, and took any list that lacked one of its revocations for an old one.

## Fix

A node keeps both lists, in one text, and refuses their union. It stores that text and writes it back to the map. Lists
now only grow, so the nodes agree after one write each. The authority reads such a text too, and its next list replaces
it.

One case remains. A node that has missed a whole rotation cannot tell the new list from a forged one, and overwrites it
if etcd lets it. Its certificate is revoked by then, so that takes shared credentials, and `SECURITY.md` lists it among
what a thief can do.

## Test

`nodes_with_conflicting_revocations_refuse_the_union_and_agree_on_one_list` fails with the earlier rule.

## Cost

The list in the map and on a node's disk can now hold several CRLs. Release 0.2 reads such a text, and takes the latest
CRL in it.

## Attack

A second review found by reading that a node keeps the unsigned blocks of a text whose list is genuine. So whoever
first delivers a list can pad it, up to etcd's limit. That is left as it is, because during a rotation a block may be
signed by a key that the node does not trust yet. It revokes nothing, and the authority's next list replaces it.
