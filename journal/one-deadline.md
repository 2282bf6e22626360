# One deadline for a system call, and a timeout that fails only that call

> - **Problem.** Promise 5 held for single faults. When faults overlapped, calls took up to 8.35 s, and
>   calls on sound volumes failed in six of eight random runs of the audit.
> - **Options.** Carry a start time in each request, or work it out for each thread. End the session at a
>   timeout, give the primary the time that is left, or cancel the one change.
> - **Decision.** A request is charged only for its own thread's waits and for the kernel's locks that it
>   needs. A change that times out is cancelled, and its session goes on.

This replaces the scopes and the three extensions of [the first design](deadlines.md). All timings on real
nodes are from a busy machine, with a load average of 70 to 100.

## What was wrong

1. **A timeout ended the session.** That was the only way to keep a late change from landing, and it fenced
   every lock holder of the node. To make it rare, a deadline of 3.8 s was extended in three cases.
2. **Every call by path was charged for every stall on the node**, and every call through the mount for every
   stall in its volume. So after a takeover elsewhere, a call that had to wait for a dead lease holder
   got as little as 250 ms, timed out, and caused the first problem.
3. **A stall of the daemon restarted every wait.** A stall of 1.15 s made a call take 8.35 s.

## Failing one call

| option | verdict |
| --- | --- |
| End the session. | It fences bystanders. It remains at version 2, whose primaries know nothing better. |
| Send the time that is left with each request. | Not built. It adds bytes to every call and does not bound a request's time on the way, so a change that was never answered would still be in doubt for good. |
| Answer `EIO`, and go on resending. | Not built. The change could land minutes later, after a takeover. |
| Cancel the change. | Chosen. It costs nothing until a call times out. |

At 4.4 s the route sends `Cancel`, and never the change again. The primary fails the change unless it has
executed it, and its reply cache then stops any late copy. If the reply comes within 200 ms, the caller learns the
true outcome and nobody is fenced. Otherwise only the caller is. The route repeats the message before each renewal,
and holds back that process's calls, that file's calls and the release of any lock that the change relied on.
It gives up the session only if a working primary ignores the message for two lease terms.

The end of the session had done three other jobs, which we found by reading. It undid a lock or a lock file that
was granted too late, it completed an unlock, and it made the kernel forget a file that a failed write had changed after all.
Each now has its own rule and its own test, in the engine's `directed/timeouts.rs`.

## Whose wait it was

We first meant to put a start time in each request. The kernel gives none, so that helps only the library, and there it would
fail a long path on slow disks, which nothing promises. A request now names its *task* instead: a thread of the mount, or one walk of the library.
The ring did not change. A thread's next request continues its system call unless the last one must have ended it, as an open, an fsync
or a short write does. And a thread cannot have queued in the kernel for longer than since it was last seen.

What is left of the guess:

- A `stat` ends with the same request that begins most other calls. So a thread's call within 1.1 s of its own late `stat` shares that one's deadline.
- For 250 ms after a late change, every change of the same inode through the mount shares its deadline. A running thread can take the kernel's lock ahead of the queue, whose five seconds must hold.
- For 750 ms, a thread that has not been seen is taken to have queued for a lock that it needs.
- A walk that the library leaves to the kernel after a stall starts afresh there. That was [fixed later](overlapping-faults.md#a-call-that-the-library-leaves-to-the-kernel).

Each of the first three causes an error only if the call meets a second fault.

## Wrong guesses

- **We let calls wait 4.4 s for a silent primary**, so that there would be one number. The audit then showed a rename of 5.02 s, which had begun 0.5 s before the
  cut. The limit for a silent primary is now 4 s, where it was 3.8.
- **We forgot a thread's stall 1.1 s after it had ended**, although the thread had been queueing since. A rename took 5.77 s: a takeover, the mount's lock for renames, and a second takeover.
  We inferred that from the logs' times, and a directed test has the same steps. The two waits are now joined.

## Cost

A call on a volume that stays down fails after 4 s instead of 3.8, and one that its primary has parked after 4.25 s instead of 3.65. That also lets a write outlast a journal that is full for 4 s.
A caller has 8 more bytes in memory. While any call on the node is late, each request takes one shared lock and one entry in a table. Otherwise it reads one flag more.

## A call that began before a stop

An `open` took 5.97 s. It had begun 1.3 s before its daemon began to stop, and the stop then stayed 4 s for a takeover, since it counted only from its own start. A stop now counts from the oldest
call that is late while it leaves requests for the next daemon. That was inferred from the logs, and has a unit test. In the same runs a `read` took 5.5 s across such a stop.

That `read` began 1.6 s into a stop of 4.1 s. The next daemon charged it from the start of the stop, but a stall was forgotten 4.9 s after it began, since every call from then must have ended.
That was half a second after the restart, and any later step had a whole new deadline. A restart's stall now lasts for 1.1 s after the restart, however old it is. A directed test with those times
failed before. The logs agree with it, but do not show the steps of the `read` itself.

## A queue of renames

Behind a call that had timed out, only calls on the same directory failed at once. Renames look their names up under one lock, in different directories, so each had its least wait of 250 ms.

| option | verdict |
| --- | --- |
| Fail every lookup in the volume for 300 ms after a timeout. | No. The kernel does not say which lookups belong to renames, so one timeout would fail bystanders. |
| Shorten the least wait. | No. The waits still add up, and a busy machine fails sound calls. |
| Fail the volume's lookups that have no time left, once a second call by path has timed out after its least wait. | Chosen. A bystander fails only if its thread has not been seen for 4 s, and only within 300 ms of two such timeouts. |

Two changes whose cancellations both go unanswered still take 4.6 s and 0.45 s, and each further volume adds a least wait.

This probably does not explain the audit's renames of 5.3 s, which succeeded. A later run showed another cause. Two renames had waited 3 s for a takeover, and then queued for the lock behind a younger
one, which had its own deadline for a second fault. They wait in the kernel, where we cannot end their wait. Row Y6 has what remains, with two tests.

## Two renames under two faults (Y6)

A change that has only its least wait now gives its cancellation 50 ms instead of 200, so two lost cancellations end within 4.9 s.

| for the rename behind a younger one | verdict |
| --- | --- |
| Give every lookup the deadline of a thread that has vanished after a late reply. | No. Most such threads have simply finished. The younger request may also have come first. |
| Ask `/proc` whether a thread with a late reply is renaming. At its deadline, abandon the other renames' requests. | Chosen (`fuse/src/rename_queue.rs`). Nothing is inspected while all is well. |

The younger rename then fails early, and the older succeeds. The first request to be abandoned must have waited 500 ms, so that a busy machine fails none.

## A write just after a slow one (Y8)

Take a file whose write has just waited 3 s, and a next write that arrives at once and meets a second fault. Either nobody else wants the file, or another thread has slept on its lock for those 3 s and was overtaken.
The daemon gets the same requests in both cases, since the sleeper has made none. In the second, promise 5 requires the write to fail within 2 s, so it must in the first too.
Unlike in Y6, there is no thread to inspect: any process may share the open file. We called this a limit, and [later narrowed it](overlapping-faults.md#the-37-errors).
