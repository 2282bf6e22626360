# LB2b, LB2c. Two more differences from tmpfs

Found by the comparison with tmpfs in the independent test of the clients at 447e5fa2.

## LB2b: a directory gained `O_DIRECTORY`

`F_GETFL` showed that flag after an upgrade, which had added it so as to open nothing but a directory. The upgrade now ends the path with a slash instead, at no cost. Case LB2b failed before the fix.

## LB2c: `lockf` misses the process's own OFD lock

This is open, and no fix was tried. By reading, Linux reports such a lock with a pid of -1, and the node with its taker's, since the request does not say that it is one. The C library ignores a conflict that has the caller's own pid. Case LB2c shows it.
