# K53. A node that is refused for its release does not say so

Found in development, and listed among the known issues of 0.2.

## How it showed

After `emberfs finalize --without 3`, node 3's own `status` blamed the network, and advised `give-up` for its healthy peers.

## Cause

The refusal was only logged.

## Fix

A node remembers for a minute that a peer used a version which it does not support. Its `status` then says to upgrade it, and advises nothing else about its copies. `doctor` warns, as for any problem.
A peer's own `status` still calls the node unreachable, and `status --cluster` gives the reason.

## Test

`a_node_that_is_refused_for_its_release_says_so`, which was an expected failure.

## Cost

None. Release 0.2 still does not say so.

## Attack

Not attacked yet.
