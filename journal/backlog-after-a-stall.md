# Does the backlog shrink after a stall?

[SX2](bugs/sx2-open-files-outlast-a-takeover.md) and [SX3](bugs/sx1-one-name-for-all-exit-guards.md) were each a queue whose length made its own service slower. Case SX4 looks for more of that kind.
One node has 10,000 idle processes with three open files each, 200 short programs a second, and 40 processes that make fsynced appends. Then it has one stall.

All three nodes and the load shared six cores of a machine whose load average was 100 to 150, in the dev profile. Each row is one run.

| stall | fsyncs a second | the longest wait | the backlog |
| --- | --- | --- | --- |
| a takeover | 1,500 | 4.0 s | gone 4 s after service resumed |
| a reload | 1,500 | 2.5 s | gone after 16 s |
| a cut of 4 s | 1,500 | 4.5 s | gone 4 s after service resumed |
| a freeze of 2 s | 3,100 | 5.2 s | shrank slowly: the wait fell from 4.8 to 3.5 s in 9 s |
| a freeze of 2.5 s, in three runs | 3,100 | 12 to 21 s, and rising | **grew** |

**So this is not shown at the target's 3,100.** In the last three runs the load was already 0.6 to 2.5 s behind before the freeze, and the one whose logs we read had become a takeover, after which every call crosses the network.
A profile of it had no function above 4% of the daemon. We therefore think that the cores were simply full, but only a run on a quiet machine can tell.

Two things are worth a look in that run:

- After a stall, the idle processes that were blocked all poll together, every 5 s. Each such burst delayed the other mail by 0.3 to 0.9 s. We did not find out what the time goes on.
- A reload's backlog lasted longest, although its stall was the shortest. Ten thousand processes reconnect meanwhile.

The times are from when a delivery was due, so they include the load's own queue, and say nothing about the limit of 5 s on one call.
