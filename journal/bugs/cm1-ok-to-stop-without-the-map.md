# CM1. `ok-to-stop` said yes although no other copy could reach etcd

Found by the independent test of the operator's tools at 1156deb3.

## How it showed

Nodes 2 and 3 had lost their path to etcd. `ok-to-stop 1` succeeded on node 1, and the stop took its volumes down.

## Cause

The command tested only its own path to the map.

## Fix

Each volume that a stopped node leads must have another copy whose node reports no trouble with the map. One is enough, since a claim is passed on.
The command recognizes that trouble by its words, which nodes of earlier releases send too.

## Test

Case CM1.
