# TT5r. `ok-to-stop` approved a primary that had just lost etcd

Suspected from the fix of TT5, and then reproduced.

## How it showed

Node 1 was cut off from etcd, and `ok-to-stop 1` succeeded at once. The node could not hand over, and calls waited 2.9 s for its lease.

## Cause

The command went by each node's watch of the map, which takes up to seven seconds to fail.

## Fix

A query now makes a node read the map, as it already made it probe its peers. The next answer says whether such a read has succeeded. `ok-to-stop` refuses if, for ten surveys in a row, a stopped primary or all of a volume's other copies report that it has not.
We first wanted all those reads answered within one survey, and case BC2 showed that a slow etcd then never gets a yes.

## Cost and limits

Each query of a node costs one small read of etcd, and a node has one more thread. A node of release 0.4 is still judged by its watch.

## Test

Case TT5r.
