# A new node of a finalized cluster stayed at version 1 (W8)

Found by a review of the operator's tools, who wrote none of the code.

## How it showed

A node joined a finalized cluster that 0.2 had founded. `volume remove --destroy-files` on it hung for a minute, or reported success, and every node went on serving the volume. No fault was needed.

## Cause

Such a node starts at version 1, and learns the cluster version from a peer's message. It held no copy, so it got none until its mount was used. The command therefore removed the volume only in the map, which the copies took for a forgery.
`volume create` would have made a volume without a nonce, and a process that loaded the library first would have kept to version 1.

## Fix

- A daemon that is behind its build probes the root volume's nodes five times a second, until one has answered. Release 0.2 answers that probe too.
- On such a node, `volume create` and `volume remove` make a call to the root volume before they read the version, and fail if that has no answer.

A process whose library connects before the first answer still keeps to version 1, like one that was started before `finalize`. That only keeps its `fsync` from renewing its right to log writes.

## Test

The cases W8a and W8b fail without the fix. The review's script, which has release 0.2 found the cluster, now passes too.

## Cost

Before `finalize`, those two commands need the root volume to be available, and each node connects to that volume's nodes when it starts.

## Attack

An independent review started a new node while every other node was down, and again while etcd was down too. It started each time, and learned the version once the others were back.
While they were down, `volume remove` on it failed and removed nothing. Among nodes of release 0.2, and after their upgrade but before `finalize`, a new node could make and remove volumes. The review found nothing.
