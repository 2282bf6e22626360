# NT2r. `accept-loss` and `locate` took a new volume for the one above it

Suspected in the fix of [NT2](nt2-backup-of-the-wrong-volume.md).

## How it showed

On a node that had not heard of a volume, `locate` named the volume above. `accept-loss --yes` on a path below a waiting volume accepted that volume's loss.

## Cause

Both took the node's copy of the map on trust, so that they would work in an outage.

## Fix

`accept-loss` takes only a volume's top directory, as its help always said. On a node that has lost the map, `locate` names a volume for a path below its top only if a lookup there does not give `EIO`.
A node that has not yet noticed the loss of the map is still believed.

## Cost

`locate` fails for such a path while both its volume and the map are down.

## Test

Case NT2r, and the test of `accept-loss` in `node::damage`.

## Before the node has noticed

Case NT2s showed the same wrong answer in the first seconds. `locate` now also fails if a lookup at the path gives `EIO`, while one in the volume's top does not.
`--no-follow` and HTTP promise never to wait for a volume, so they still answer from the node's map. So does `locate` while the volume above is down, when it is needed most.

Both remainders were then reproduced. While the volume above is down, `locate` now asks the map itself, and fails if that is silent too (case NT2t). Only root and the node's user may read the map.

The rest stayed open for a while (case NT2u). A node that has just been cut off has received exactly what a sound node in a quiet cluster has. So an answer that waits for nobody must be the same on both.
It could only be refused on both, or each new volume would have to wait for every node of the cluster, dead ones included. The answer only routes users, and any server gives them correct results.

## The rest

That argument holds only for an answer that waits for nobody. The command may wait for the map, so it now has the node read it, and gives that 400 ms. Without an answer it goes on as if the node had noticed the loss:
it asks the volume, and fails if that does not answer for the path either. Any user may ask for this read. Case NT2u passes unchanged.

We did not use the engines' own read of an entry. Its answer goes to every engine, which could take it for the answer to a later read of its own.

HTTP must go on routing logins while the map is down, and a read for every login would be too much for etcd. So its answer is still the node's belief, and now says `"hint":true`.
So does the command's JSON if only the node's copy of the map supports it, since a read can succeed on one member of etcd while the watch hangs on another. We left out the copy's age: a watch that is quiet has none that the node could know.
