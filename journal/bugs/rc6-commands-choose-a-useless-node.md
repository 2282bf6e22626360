# RC6. Commands chose a node that could not serve, or advised what is refused

Suspected by the independent tests of a3776512, and then reproduced.

## How it showed

`volume create` put a copy on a node without its disk. `--remote` chose a node that did not answer. `status` advised a `give-up` of a running node, and a revoked node advised `enroll --renew`.

## Cause

A node counted as sound if it took a connection.

## Fix

A summary says whether the node lacks its disk, and creations and moves pass over such a node. `--remote` prefers a node that answers a survey. The advice says to stop the node first, or to enroll it anew.

## Cost

`volume create` without `--replicas` always surveys the nodes. A node of release 0.4 does not report its disk.

## Test

`a_new_volume_gets_no_copy_on_a_node_without_its_disk` in `node`, and `a_remote_command_passes_over…` and `a_node_that_knows_itself_revoked…` in `operating`.
