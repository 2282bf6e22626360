# P3. Anyone who can reach the peer port stops the cluster

Found by the review of 3d6dfa5, in its part on the daemon.

## How it showed

A client with no key offered a chain of about 200 certificates of its own. Each such connection held a node for 1.1 s,
and sixteen of them made writes fail on a third node.

## Cause

The verifier searched the chain for a path to the authority until its budget was used up. Handshakes run on the first
engine thread, which also serves the mount and sends the heartbeats.

## Fix

The authority issues no intermediates, so the verifier is given none (`net/src/verifier.rs`). That holds for accepted
connections, for dialled ones, and for a command's queries, which share one configuration.

## Test

`neither_end_of_a_handshake_searches_the_intermediates` fails if the intermediates are passed on. The case P3 passes.

## Cost

None. A node already refused a certificate that needed an intermediate, after the handshake.

## Attack

A second review reran the case and read the change, and found nothing. A flood of about 1,100 plain handshakes a
second at each of two nodes failed no call. Nothing limits their rate.
