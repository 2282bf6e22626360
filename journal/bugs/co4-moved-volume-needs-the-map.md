# CO4. A volume whose first nodes were retired could not be found without etcd

Found by the independent test of the core at 1156deb3.

## How it showed

A volume's three nodes were drained and forgotten in turn. With etcd down, a node that had never used it gave `EIO`.

## Cause

A node is told only of the moves of its own copies. It finds other volumes through the nodes that last held them, and then through the map.

## Fix

When a node learns that another has been forgotten, it reads each entry that still names a forgotten node. A read that fails is made again at the next such news.

## Cost

Each node reads the retired node's former volumes once, 64 to a request.

## Test

Case CO4.
