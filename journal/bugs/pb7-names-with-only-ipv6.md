# PB7. Servers whose names had only IPv6 addresses formed no cluster

`enroll` had a node listen on IPv6 only if its address was written in brackets. Its peers resolved the name to an IPv6 address, and were refused. Nothing said why.

`enroll` now resolves the name, and chooses `[::]` if it finds only IPv6 addresses. The administrator's machine may not know the name, so `doctor` makes the same test on the server.

Case PB7a failed before. PB7b checks that a name with both kinds still works.
