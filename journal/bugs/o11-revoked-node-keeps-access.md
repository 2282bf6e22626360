# O11. A revoked node keeps its access through a primary that is cut off from etcd

Found by the review of 3d6dfa5, in its part on operation.

## How it showed

Ten seconds after its revocation, a node read and deleted a message. The volume's primary could not reach etcd, but was
talking to two replicas that had the list.

## Cause

Only the map carried the list of revocations.

## Fix

The list is signed, so anyone may carry it. Once a node knows of a revocation, it tells each connected peer every second
how far its list goes, and a peer that is behind asks for the list. A primary needs a replica for its lease, so it
learns within about a second unless that replica has not heard either.

## Test

`a_primary_that_is_cut_off_from_etcd_learns_of_a_revocation_from_its_replicas` fails at 3d6dfa5. The case O11 passes.

## Cost

Three new messages, which are sent only in version 2. After a cluster's first revocation, each node sends each connected
peer one small message a second.

## Attack

A second review reran the case and read the change, and found nothing.
