# YC1. A node that started with a revoked certificate never takes its tenure

The independent test of the repairs of XC1 to XC5 found this at 1da62544. The repair of XC1 had caused it.

A node started on a new disk with a revoked certificate, and got a new one by `keys reload`. Its peers went on ignoring it until it was reloaded.

`twin::tenancy` keeps the certificate of the daemon's start, and `keys reload` does not replace that one.

It is open, and no fix has been tried. `apply_keys` could tell the tenancy whether the node is revoked, and have it check again. We keep the repair of XC1, since there a revoked server stopped a sound one.

Case YC1 shows it.
