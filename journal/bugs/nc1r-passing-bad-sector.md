# NC1r. A sector that fails for a while costs its rows for good

[The fix of NC1](nc1-passing-read-errors.md) named this gap. It is still open.

## How it shows

On all three disks, the sector of the index with one message fails its reads while the indexes are rebuilt. Once the sectors work again, the message still gives `EIO`.

## Cause

While it lasts, such a fault cannot be told from a bad sector. So each node records a gap, and moves its old index to `store.damaged-N`. Nothing reads that again.

## What a fix would take

None has been built. The bytes are still on all three disks.

- To wait until a peer has the rows would keep all of a node's copies absent meanwhile. Three true bad sectors would then stop every volume, where they now cost a few files.
- To read the gaps again from the old index needs their stamps, to rule out later changes. The cleaner must also spare the segments that only those rows name, which it now frees.

## Test

Case NC1r, an expected failure.
