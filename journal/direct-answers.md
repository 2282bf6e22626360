# A walk in a pure crate, answered without a queue

> - **Problem.** A Dovecot delivery took 890 µs of the engine thread, in 46 calls. The code that resolves paths was part of the server, where the simulator could not run it.
> - **Options.** Give the walk a reference to the engine, or keep it a future and answer its steps in a loop. Check the shortcut by the promises alone, or against the queued path.
> - **Decision.** The future stays, in `core/walk`. Lookups and opens are answered directly, and only the change is queued. The simulator repeats direct answers through the queue.

## Where the time went

One profile of real Dovecot: 8 clients, one volume, journals on tmpfs, a busy machine, and no link-time optimization. Times are inclusive.

| µs for a delivery | |
| --- | --- |
| the engine thread | 891 |
| - calls in the engine, of which `plan` is 59 and `conclude` 61 | 224 |
| - sending to the replicas, nearly all in the kernel | 151 |
| - gathering records, of which credentials are 77 | 146 |
| - taking answers, of which cache entries are 61 | 141 |
| - `ppoll`; `Engine::turn`; receiving | 52; 42; 29 |

So walks and their calls are two fifths of the time, and the queue around a lookup is a small part of that. No function of ours has more than 3% by itself. The largest is a probe of the inode and name
cache, which misses the processor's cache.

## The design

`Walk::advance` asks the engine for each step, and yields only if there is no direct answer. A direct answer passes the route's reasons to wait in one function, and then the primary's own `admit` and `plan`.
A second implementation of the walk, with a reference to the engine, would have saved only the polls.

- **Walks begin after all else that was gathered.** A process's close ends its right to log at once, while its last write is still in the server's queue. A walk that ran in order would have cached the file's old size. We found that by reading.
- **While any call on the node is late, walks are queued**, so that each is still charged for the waits that it has been behind.
- **A `chown` that names no owner** is now a change like any other, which sets the change time. Dovecot makes five for a new Maildir. The node cannot tell it from a `utimensat` that omits both times, so the library leaves that to the kernel.

## The check

With `--walking`, half of a simulated process's calls on paths are real walks. Half of all direct answers are then queued as well, and must get the same answer in the same turn.
That catches seven planted bugs, which skip the lease, the confirmation, the commit, a logged write, a fence, a guard and a recall.
Three of them showed only once reads on descriptors were checked too.

It raised two false alarms. The simulated shared area forgets at random, so the repeated call had to fetch. And after a partition a route fails calls until its next renewal, although its primary has the lease back. The check now excludes both.

## What it gained

Little. The engine's `deliveries` example makes a Maildir delivery of eight system calls, without the server or the network.

| | every step queued | direct |
| --- | --- | --- |
| queued calls | 14 | 7 |
| instructions, by callgrind | 239,000 | 235,000 |
| µs, three alternating runs on a busy machine | 53, 47, 55 | 61, 53, 50 |

Lookups already skipped the route, so we had overrated the queue. The server's own queue is saved too, but three pairs of Dovecot profiles showed no gain. At a load average of 115, a delivery's calls took
430, 459 and 1,250 µs before, and 436, 577 and 510 after. The whole thread took 1,109, 1,125 and 3,650, and then 1,240, 1,472 and 1,432. The later build's callers also sleep where they
used to yield, and waking them took 117 to 133 µs, against 15 and 22 in the first two runs. We kept the change because a guest's
walk needs its loop in order to [share one confirmation](confirming-once.md), and because the simulator now checks the shortcut.

**The targets are missed**: 450 µs for a Dovecot delivery, and 17 µs for a small one. No trimming was tried. Of the instructions, `conclude` has 18%, `plan` 16%, the turns 15%, the route 15%, and the walk itself 14%.
Copying is 14% across all of them, probably of calls and plans that are passed by value. Working out the lease and the bottleneck anew for each call is 5%. Removing both would gain a fifth, and not a half,
so the next step is fewer calls and records, as under a process's lease.
