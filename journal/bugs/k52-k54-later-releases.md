# K52 and K54. A new node finalizes its peers, and an old command drops fields of the map

Found in development, and listed among the known issues of 0.2.

## How it showed

Both were found by reading, and need a later release. A new node started at its release's oldest version, even if the cluster was at an older one, and so would have finalized its peers (K52).
A command that rewrote an entry of the map dropped the fields that it did not know (K54).

## Cause

A new data directory did not know the cluster's version. An entry was decoded and encoded again.

## Fix

A new directory starts at `first_version`, or at version 1 if that is not set, and a release that does not support it refuses to start. A write to etcd copies the unknown fields of the entry that it replaces.

## Test

`rewriting_an_entry_keeps_the_fields_that_a_later_release_has_added`, and `a_new_node_does_not_start_at_a_later_version…`. The latter passes without this change too, since no release has dropped version 1 yet.

## Cost

Once a release drops a cluster's first version, the operator must raise `first_version` for new nodes. An entry with unknown fields takes one more round trip to replace. An entry that is put back
from a node's memory has only the fields that the node knows.

## Attack

Not attacked yet.
