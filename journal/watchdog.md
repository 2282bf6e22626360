# A watchdog for a frozen daemon (H7)

> - **Problem.** The kernel has no timeout for one request. So calls on the mount waited without limit for a daemon that was stopped or deadlocked, until an operator killed it.
> - **Options.** Fail the calls beside the live daemon; kill it when a heartbeat stops; ask the scheduler whether its threads are blocked.
> - **Decision.** Ask the scheduler. Send `SIGCONT` after 3 s, and kill after 3.5 s, unless any thread is runnable.

## Options

| option | verdict |
| --- | --- |
| The supervisor fails the requests that the daemon has not read. | Not built. A failed change needs a fence, and a refused close must still end its locks. A daemon that wakes would have to learn of both first. Requests that it had read would still wait. |
| Kill the daemon when its heartbeat stops. | [Rejected earlier](bugs/h7b-library-hangs-on-frozen-daemon.md#an-attempt-at-the-calls-that-are-left). A starved daemon misses heartbeats too, just when a restart is slowest. |
| Read each engine thread's state, and its count of voluntary context switches, in `/proc`. | Chosen. A starved thread is runnable, and a stuck one is not. The daemon does nothing for it while it serves. |

An engine thread wakes at least once a second, and waits for no disk. One that has not woken for a lease term has already lost its leases and locks, so a kill costs little more.
It may be waiting for a mutex whose holder is starved, so the supervisor kills only when no thread of the daemon is runnable.

The supervisor counts at most 0.4 s between two looks. So a pause of the whole machine kills nothing.

We first meant only to kill. But `SIGCONT` cures the commonest freeze, fails no change in flight, and keeps the pid that a drill is about to resume.
We also meant to find the engine threads by name. A thread inherits its parent's name, however, and the first engine thread is also the one that blocks for minutes in a slow start.
So each names itself in the runtime directory while it serves.

## Measured

Eight processes appended, fsynced and changed directory on one node of three, half of them under the library. Each figure is one run of a development build, on a busy machine.
Every file then held a prefix with all its confirmed writes.

| the daemon was | the supervisor | longest call on the primary; on a replica | writers that got `EIO` |
| --- | --- | --- | --- |
| stopped | resumed it | 3.2; 3.1 s | 4; 5 |
| held in one thread by `ptrace`, as if deadlocked | killed it after 3.9 s | 4.3; 4.1 s | 0; 1 |
| at `SCHED_IDLE` beside twelve busy loops on one core, for 10 s | did nothing | 9.4 s on a replica (Y2) | 8 |

## The first write after a pause

We had not expected errors in the first row. Any pause of over 3 s had always caused them. The node woke, and sent each waiting write in a session that had expired. The primary said only that the session had ended,
so the write's outcome was unknown, and its process was fenced.

| option | verdict |
| --- | --- |
| The primary says that it never saw the request. | Not built. It needs a new message, and the session's reply cache is gone. |
| Send no change while the session has lapsed, for whatever reason. | Not built. It would also act on a slow network with a short term, and it gains little in a cut, where most writes are sent before the lapse. |
| After a pause, send no change until a renewal has been answered. | Chosen. It costs one round trip, and only if the lease has run out or nearly so. |

The changes wait as they do for a free slot, and are then made in the next session. Lock holders, and processes that have lost a write, are fenced as before.
In that drill, 17 of 24 writers got `EIO` in three runs before, and none of 48 in six runs after.
A write that was in flight as the pause began can still fail. So can those of a guest whose clock stood still, since it does not notice the pause.

## What is left

- With `restart = false`, as in `emberfs dev`, there is no watchdog. No daemon would follow the killed one, and the fault tests need their long pauses.
  The same is true of a supervisor of 0.3, which a reload keeps.
- A thread that spins for ever is runnable. So a livelock goes unnoticed, and so does a deadlock while another thread polls without a break.
- A debugger that holds an engine thread for 3.5 s gets the daemon killed. Stop the supervisor first. A drill must do so too, if its freeze is to last.

## The other outages

We looked again at the rest of [the list](overlapping-faults.md#outages-that-stay), and built nothing. H7 was the only one that needs just one event.

| id | what it takes | why it stays |
| --- | --- | --- |
| K49 | A reload, and a volume that leaves a change unanswered for the whole stop | The holders are fenced, so no answer is wrong. The next daemon would need a new format, and would have to learn which leases and locks the lost replies had granted. [Earlier mistakes](bugs/k49-reload-fences-lock-holders.md#attack) in handing on sessions twice dropped a lock without a fence, which is worse. |
| Y11 | Two faults, on a node so busy that the call has taken 4.9 s before the second | A fix would only shorten a call that is late already. Its steps are those of an upgrade, but so are those of a `fork`, after which the next write must have its whole time (`a_change_after_one_takeover_and_a_fork…`). The library would have to tell the node which it is. |
| U8 | Two missing copies | Serving could lose confirmed writes. |
| C11 | A handover, and the loss of etcd within milliseconds of it | The fix was built, and made every handover beside a slow etcd worse. |
