# CO1r. A node that had not heard of a give-up confirmed writes with the given-up node

Suspected since the fix of [CO1](co1-give-up-outlasts-return.md), and reproduced at 447e5fa2.

## How it showed

Node 1's site was given up while node 2 lacked etcd. Node 1 reached node 2 again, and they confirmed a write. Both lost power, and node 2 recovered with node 3 from an older disk. Node 3 read the old bytes.

## Cause

The command succeeded once the map had the statement, but only a node that has heard of it refuses the given-up copies.

## Fix

The command refuses if a node that shares a volume with the lost ones does not answer, or lacks the map. After storing the give-up it waits until each of those reports it. If one has not after 10 s, it withdraws the give-up and fails.
A node that reads its own give-up also keeps its copies from every peer until it has withdrawn it.

## Cost

While such a node is down, only a give-up by number works, even with `--without-catching-up`.
Two gaps remain. The command may be killed or lose etcd in those 10 s, and must then be run again. And a node of release 0.4 refuses nobody.

## Test

Case CO1r, and `a_given_up_copy_confirms_nothing_if_either_side_knows_of_that`.
