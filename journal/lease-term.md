# The lease term as a setting

> - **Problem.** A takeover waits 3 s, and no message stated that term. A replica that assumed a shorter one would vote while its primary still had a lease.
> - **Options.** A line in each node's configuration; a value in the map that changes in two phases; terms that travel in the messages.
> - **Decision.** The term is in the map, and travels in the messages. It lies between 1 s and the default, and whoever was not told a term waits for the default.

## Why the nodes need not agree

Two phases need an answer from every node, and a fleet of 1,200 always has one that is down. So the primary states its term in each heartbeat and each renewal.
Three rules cover a change:

- A replica never shortens a promise, and a primary never shortens a session.
- An answer to a heartbeat from before the last change counts for one second only.
- A guest drops the renewals that await their confirmation. It may have computed 3 s on a stopped clock, and a promise of 1 s would confirm that.

A restarted node does not know what it had promised, and a successor does not know what its predecessor had granted. Both wait 3 s. That is why no term may be longer,
and why nothing new is stored on a node. The deadlines of calls stay as they are too: they are compiled into the library, and a shorter one would only fail more calls.

The value is a field of the entry of the node on which the command ran, with a serial number. Those entries are already sealed, watched by all, cached, and put back after a restore.

## What went wrong

At first a route used its own idea of the term, to judge how far its primary's lease had run down. That looked harmless, since no promise of safety depends on it. But a route that assumed 3 s
took a whole lease of 1 s for two seconds of silence, and failed calls 1.6 s into a single fault. The simulator's `--lease-terms changing`, in which every node changes its term by itself,
found that in 2 of 500 harsh runs. With the term in the renewal, 1,000 passed.

The simulator has no kernel, and missed the worse bug. With a term of 1 s, reads through the bare mount gave `EIO` on a healthy cluster. The kernel's cache is dropped 0.5 s before its callbacks end, and replies are held
back a second before that. These margins now shrink with the term, as do the intervals of renewals. The gate, and not the margin, is what keeps reads exact. A mapping, which is off by default, has only the margin, which is then 167 ms.

## One second, measured

`scripts/lose-site --nodes 6 --led 8 --lease-term 1s` killed two nodes, on a machine with a load of 100 to 200. Their 16 volumes were served 0.01 to 0.04 s after expiry, and the longest call took 0.94 s.
No survivor's fsync failed, and none was lost. The audit's `sites`, with six nodes in network namespaces and TLS, served a dead node's 32 volumes within 0.08 s of expiry, and its longest call took 1.01 s.
How often a real fleet would take over in vain has not been measured.

The audit's `lease-term.plan` pauses, cuts off and powers down servers under that term, and just after each change. One run of 200,000 calls kept every promise, though its judge allows the waits of the default term.

One simulated run in 500 with far locks and changing terms had a `close` of 5.1 s, under three overlapping cuts. It was made before the term was in the renewal, passed afterwards, and was not traced.
