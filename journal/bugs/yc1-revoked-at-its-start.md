# YC1. A node that started with a revoked certificate never takes its tenure

The independent test of the repairs of XC1 to XC5 found this at 1da62544. The repair of XC1 had caused it.

A node started on a new disk with a revoked certificate, and got a new one by `keys reload`. Its peers went on ignoring it until it was reloaded.

`twin::tenancy` kept the certificate of the daemon's start, and `keys reload` did not replace that one. It now does, and the node takes its tenure as it would after a restart.

The first fix judged the reloaded certificate by the lists that the coordinator had heard. A review found that the map's watcher hears them first. So a reload of the revoked files in that moment would have let the server stop its replacement, as in XC1. That was read, and not reproduced. The tenancy now keeps the list that it last heard.

Case YC1 and a test of `Tenancy` check that.
