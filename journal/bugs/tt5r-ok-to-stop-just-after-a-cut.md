# TT5r. `ok-to-stop` approved a primary that had just lost etcd

Suspected from the fix of TT5, and then reproduced.

## How it showed

Node 1 was cut off from etcd, and `ok-to-stop 1` succeeded at once. The node could not hand over, and calls waited 2.9 s for its lease.

## Cause

The command went by each node's watch of the map, which takes up to seven seconds to fail.

## Fix

A query now makes a node read the map, as it already made it probe its peers. Each answer says how many such reads have succeeded. `ok-to-stop` refuses if, for ten surveys in a row, a stopped primary or all of a volume's other copies report no more than before.
We first wanted all those reads answered within one survey, and case BC2 showed that a slow etcd then never gets a yes.
At first a node had one flag for all who asked, and only the first query after a read saw it. The independent test of this fix ran 16 commands at once with etcd 100 ms away, and 14 of 96 refused (XT4). A count serves any number.

## Cost and limits

Each query of a node costs one small read of etcd, and a node has one more thread. A node of release 0.4 is still judged by its watch.

## Test

Cases TT5r and XT4.
