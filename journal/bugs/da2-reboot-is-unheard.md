# DA2. A peer that could not reach etcd ignored a rebooted node

Found by an independent check of [TC1g's fix](tc1g-clone-with-the-same-uuid.md).

## How it showed

A primary was cut off from etcd, and another node was rebooted. That node could not use the volume, and its copy did not count, until the cut ended.

## Cause

Each boot is another server, and a peer learned of it only from its own watch. We had argued that it cannot believe the new server, since a clone would say the same.

## Fix

But a server need only repeat what the map has decided. From version 6 on, a node asks a server that it does not know for its tenure. That answers only with one that it has read in the map.
The later tenure wins, however each arrives. So a clone that has been displaced is still ignored, and claims are guarded as before.

## What is left

While etcd is full the map cannot decide, and something must: otherwise two clones could each form a quorum with one peer.
A full etcd still deletes keys, so a rebooted server could win by deleting a key that was stored in advance. But every claim would then have to be guarded by those keys, and the displaced server would have to watch them. That has not been built.

## Test

Case DA2, and `a_primary_without_the_map_believes_a_peers_tenure_only_if_that_is_later`. Case DA2f is an expected failure for a full etcd.

## Cost

Two small messages for each heartbeat or session that an unknown server sends.

## Attack

An independent check killed the cut-off daemon after it had learned a tenure and committed with that server alone. The volume went on, and lost nothing.
Such a tenure is not stored, so that daemon names the displaced server again until it has asked. Its own claims still need the map. A claim that a thin copy makes for it is guarded only by what the thin copy knows, which we read and did not try.
