# LB2b, LB2c. Two more differences from tmpfs

Found by the comparison with tmpfs in the independent test of the clients at 447e5fa2.

## LB2b: a directory gained `O_DIRECTORY`

`F_GETFL` showed that flag after an upgrade, which had added it so as to open nothing but a directory. The upgrade now ends the path with a slash instead, at no cost. Case LB2b failed before the fix.

## LB2c: `lockf` missed the process's own OFD lock

Linux reports such a lock with a pid of -1, and the node with its taker's, since the request does not say that it is one. The C library ignores a conflict that has the caller's own pid. By reading, a holder with the same pid on another machine was missed too.

The primary now reports 0 in place of the caller's pid, since FUSE cannot pass -1. Another process still sees the taker's pid. Case LB2c failed before the fix.
