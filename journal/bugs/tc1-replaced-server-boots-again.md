# TC1. A replaced server that booted again counted as the same copy

Found by the independent test of the core at 447e5fa2.

## How it showed

The old and the new server each completed a quorum in a partition, and 575 confirmed messages were lost.

## Cause

Only a revocation keeps out a second holder of a number. `enroll --address` made none with `--renew`, and it has no effect without TLS.

## Fix

`enroll` refuses both. A node also does not start if another server answers as that node at its address, which covers files that were copied by hand.

A peer also ignores an incarnation for good, once another of that node has answered a heartbeat that was sent after the first was met. On one server the first has then ended. So a server that was only paused or cut off no longer counts (TC1e), and a peer that hears both servers counts neither.
At first the later one stayed. That lost 5 of 5 messages when the old server booted and never reached node 3, since node 1 settled on it, and node 3 on the new one.

TC1d remained, and has [its own fix](tc1d-map-names-the-server.md): such a server boots while it cannot reach its twin, and some peer hears only the old one. A peer whose daemon has restarted has also forgotten the incarnations. What we ruled out:

- Refusing by source address, or a node that cannot reach itself at its own address. That would refuse sound nodes behind NAT or with two interfaces.
- Refusing a start on an empty disk without a new `enroll`. A node must be able to return with an empty disk.
- A generation for each disk, in the map. The old server looks just like a node that has its first disk back after a repair, which must work too.

## Cost

Without TLS a node cannot change its address in the map. A start takes up to 2 s longer if the node's own address does not answer.
After two servers have run as one node, the one that stays counts again only once it is reloaded.

## Test

Cases TC1a to TC1c, and TC1e, which lost 28 of 28 messages at 447e5fa2.
