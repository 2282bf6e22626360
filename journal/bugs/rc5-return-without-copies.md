# RC5 and AH5b. A node withdrew its give-up without its copies

Suspected by the independent test of the core at a3776512, and reproduced at 447e5fa2.

## How it showed

A node of a given-up site returned with a failed disk, and withdrew its give-up. A second node rebooted, and the volume stayed down. That is an outage and no loss, since a withdrawal only makes recoveries wait.

## Cause

The peers refused all connections of a given-up node, so it had to withdraw even to serve its mount.
For the same reason, a returned node could not use the volumes of a primary that had not heard of the withdrawal ([AH5b](ah5-peer-without-the-map-bars-a-node.md)).

## Fix

Only replication's messages are refused now, in the replicator. A given-up node is served as a client, and withdraws its give-up only once it has its copies.

## Cost

Two searches of a list, normally empty, for each message of replication. Until `finalize`, a peer without etcd still refuses a returned node's copies, which therefore catch up later.

## Test

Cases RC5 and AH5b.
