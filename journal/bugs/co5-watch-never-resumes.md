# CO5. A watch that had missed over 4 MB never resumed

Found by the independent test of the core at 1156deb3.

## How it showed

After a long cut from etcd, a node's watch failed about eight times a second.

## Cause

etcd sends all the missed news in one reply, which was too large for gRPC. The watch resumed, and asked for the same reply.

## Fix

After that error the node lists the map again.

## Test

`a_watch_that_has_missed_more_than_one_reply_holds…` in the map's `batches`. Case CO5 shows the same on real nodes, but takes minutes.
