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

So those runs did not show it at the target's 3,100. In the last three runs the load was already 0.6 to 2.5 s behind before the freeze, and the one whose logs we read had become a takeover, after which every call crosses the network.
A profile of it had no function above 4% of the daemon. We therefore think that the cores were simply full, but only a run on a quiet machine can tell.

**On a quiet machine with 32 cores, the backlog shrinks at 3,100.** Each row is one run, at `opt-level = 2`, and no call failed.

| stall | the longest wait | the backlog was gone, after service resumed | the most fsyncs in a second |
| --- | --- | --- | --- |
| a freeze of 2.5 s | 3.2 s | within 2 s | 9,900 |
| the same, before [commits went first](commits-go-first.md) | 3.1 s | within 2 s | 12,100 |
| a takeover | 3.3 s | within 1 s | 12,300 |
| a cut of 4 s | 4.2 s | within 2 s | 12,700 |
| a reload | 1.7 s | within 4 s | 6,500 |

So the cores had been full, and no fix was needed. A node that cannot carry the load before a stall still cannot afterwards. Two things remain:

- After a stall, the idle processes that were blocked all poll together, every 5 s. Each such burst delays the other mail by up to 0.2 s, or 0.9 s on the shared cores. We did not find out what the time goes on.
- A reload's backlog lasts longest, although its stall is the shortest. Ten thousand processes reconnect meanwhile.

The times are from when a delivery was due, so they include the load's own queue, and say nothing about the limit of 5 s on one call.
