# OT10. A node that was cut off said that it was ready

An independent check cut a node off from its peers. Once its seats had been lent, `/readyz` gave 200 again.

## Cause

A node with no copies and no callers talks to nobody, and took the lack of failures for health.

## Fix

A node without a working copy probes the copies of one volume, and up to eight others if those fall silent. It is cut off once no two copies of any have answered for three rounds. The root volume alone would not do, since its outage would take every client out of service. Nor would any one peer, since a site that is cut off still hears itself.

## Cost

Each such node, and so each client, sends three probes every 1.5 s. It notices a cut within 6 s.

## Test

Case OT10.

An independent check paused a client again and again, for up to 6 s, and killed one of its servers, also with release 0.6 on those. It never called itself cut off until it was.
