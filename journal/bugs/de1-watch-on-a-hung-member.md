# DE1. A watch on a member of etcd whose disk hung brought no news

Found by the independent test of assumptions at 1156deb3.

## How it showed

A node never heard of a new volume, gave `EIO` for it, and said that it was healthy.

## Cause

Such a member answers pings, and keeps its watches open. The node took silence for a quiet map. A frozen member was noticed only by those pings, after 7 s (J12).

## Fix

Every 2 s, a watch makes a linearizable read at its own member. If that takes over a second, and another member answers promptly, the watch moves.
It stays if all members are slow, since moving would add to their load. So a hung or frozen member is left within about 3.5 s.

## Cost

etcd serves one small read for each node every 2 s, which is 600 a second for 1,200 nodes. That was not measured.

## Test

Case DE1. Its control freezes the member.
