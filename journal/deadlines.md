# Five seconds, for a call whose beginning cannot be seen

> - **Problem.** Promise 5 limits a system call to five seconds, but the daemon sees only its
>   separate requests, and not the time that it queued in the kernel. Audits saw calls of up to 6.9
>   s.
> - **Options.** Shorten the lease, and charge a request for the late replies just before it.
> - **Decision.** Both were done: the lease is 3 s. With 600 appenders and two faults in a row, the
>   longest call fell from 8.7 s to 4.7 s.

**Problem.** Promise 5 is about a system call, but a node sees only requests. One `open` is several, and
before each the kernel may hold it behind another process's call: on the file, on the directory, or for the
mount's one rename lock. Every request had 4.6 s of its own. So the [audits](checks/audit.md) saw 5.4 s in a crowd of
600, 6.9 s behind a primary that was heard and did not answer, and 6.8 s across two faults, and the
checker excused all but the first.

All figures here are from **a busy machine**, on 12 cores that were kept free, unless said.

## More slack

A crowd's queue comes on top of any takeover, and no guess can shorten it. Failing the crowd would keep
the promise and defeat the takeover. So the term went from 4 s to 3, and a request's deadline to 3.8.

600 processes append to one file and fsync it, through the mount of a node that has no copy. The longest
call, in seconds, of three runs in turn:

| | before | with the term, and the stalls below |
| --- | --- | --- |
| the primary is frozen (no call fails) | 8.43; 4.05; 6.56 | 3.13; 3.10; 3.09 |
| a replica too, at the same time | 4.80; 4.72; 4.79 | 3.94; 3.92; 4.03 |
| a replica too, just after the takeover | 8.71; 8.63; 8.73 | 4.67; 4.61; 4.68 |

We did not trace the 8.43 and 6.56. The disk was shared with builds, and a crowd takes one commit for each
call. That still holds: a crowd that needs 2 s to pass without any fault will take over 5 s with one.

**What it costs.** Three nodes and 24 recorders shared three cores with busy loops, with no fault, for
28 to 45 s a run:

| | term of 4 s | of 3 s |
| --- | --- | --- |
| 60 loops, and slow disks in turn | no takeover, no fence | the same |
| 300 loops: runs with a needless takeover | 0 of 4 | 0 of 4 |
| 300 loops: runs with a fence and errors | 0 of 4 | **2 of 4** |

We take those two for a daemon that got no processor for a term, but did not trace them. In one, calls took
up to 6.4 s. A hundred busy loops for each core is far from a mail server, so we kept 3 s, and did not try less.
Replicas now also agree early, so a primary that is silent for 2 s is replaced.

## Stalls

A request that is answered late is a *stall*. One that comes within 750 ms of it may have queued behind it,
or be the next step of its path, so it fails 4.6 s after the stall *began*, though never in less than 250 ms.
That applies to the kernel's calls on the same volume, and to calls by path on any. The library's reads,
writes and fsyncs are whole calls, and keep their own deadline. When a request times out, others on its
inode fail at once for 300 ms, and so do renames if it was one. That is what empties a directory's queue when the
primary is heard and does not answer: in the test, 21 callers took 79.8 s before.

Not built:

- *Keeping track by process.* That was the old rule. It covers a path, but not a queue.
- *Asking the kernel.* `/proc` shows which system call a thread is in, but not since when.
- *Failing the whole volume after any timeout.* One parked write would then kill every Dovecot worker.

**A wrong guess** was that waits of 1.5 s mean a fault, and so may be added up however many follow in a row.
With every disk at 450 ms a flush, 12 of 1,851 stalls took over 1.35 s, and that was enough:

| stalls add up | calls that got `EIO` | longest call, s |
| --- | --- | --- |
| no stalls at all | 0; 0 | 4.5; 5.9 |
| from any of 1.5 s | 536 | 4.1 |
| the same, by inode and not by volume | 498 | 5.2 |
| never | 0 | 6.4 |
| from an *outage* (now) | 0; 0 | 5.8; 4.0 |

An outage is a wait in which the primary was silent, or of three quarters of a term. So slow disks alone
fail no call, and can keep one for more than 5 s. Nobody is unreachable then, and an error would fence its node's
lock holders for nothing.

What is left is the guess itself, and it is a real loss. Just after a long wait, an unrelated call that must
wait too gets `EIO` early where it would have been answered, and its directory then fails at once for 300 ms. That is in
about one of the simulator's runs in 500 as it begins to read back ([changed-tests.md](checks/changed-tests.md)).

Giving up the rule of 1.5 s had left a hole: three waits in one call could pass 5 s if only its requests were lost, and the
primary was heard throughout. `a_path_has_five_seconds…` showed it, and for an hour we had that test use a cut instead.
The route cannot tell a lost request from a slow one, but the primary can: it says whether what it answers was a repeat.
Such a wait now counts as an outage, and the test has its first form again.

That is a trade. If *every* request is lost for 0.6 s, about one lookup in six now gets `EIO`, and a write that does
fences its process. They used to get through. The node cannot tell that from one long path, and the five seconds are promised.
Disks that hang for as long still fail nothing.

## The result

The checker's rule now has no excuse but a lock, and a stopped node or process of the caller's own.
`emberfs check --repeats 5` has 75 faults, and used to show seven calls of 5.0 to 5.8 s.

| nodes, seed | calls | longest wait |
| --- | --- | --- |
| 3, 1 | 442,618 | 3.82 s |
| 5, 1 | 1,031,561 | 4.39 s |
| 3, 2 | 664,056 | 3.85 s |
| 3, 1, at ec212af | 549,519 | 3.95 s |
| 5, 3, at ec212af, with 45 faults | 668,996 | 3.89 s |

The third run found something else, an `EAGAIN` from an append, which was not about time.

## The guess must not spread

The test of SQLite through two takeovers failed once in 37 runs, with "database disk image is malformed", which is how
SQLite reports `EIO` from a read. The second takeover had begun half a second after the first ended. There were two causes.

- A direct read through the mount takes none of the kernel's locks, so it cannot have queued, yet it was charged for every
  stall of its volume. It is now charged only for a stall of its own open file, because a large read is several requests.
- One call that timed out early marked the primary as unreachable. All calls on the volume then failed at once for the rest of the
  takeover, even the library's reads, which we had believed to keep their own deadline. Now only calls that may have queued do.

We looked for a way to end the guess. A process that started after a stall cannot have waited through it, but its start time is
only in `/proc/PID/stat`, which can deadlock the daemon. An `open` that has returned ends a system call, but only for its thread, and the library
does not say which thread calls. A write through a new descriptor can take the inode's lock ahead of older waiters, so it must keep their deadline.

## A restart of the daemon

`emberfs check` failed in CI, with three calls of 5.2 to 5.8 s after every node had restarted with a damaged index. The calls had waited 3 s for an
election. Their daemon then met the damage and restarted to rebuild its index, and the next daemon gave them 3.8 s more.
`emberfs check --faults damaged-indexes --repeats 12` showed it in both of two runs. By reading we found a worse case: nothing failed a
call while a daemon was starting, and a rebuild of a large index can take minutes.

| option | why not |
| --- | --- |
| Fail every waiting call before the restart. | It fails the read that found the damage, although a sound copy can serve it (R18). |
| Stop gracefully, with a handover. | Reads that wait for the broken index would hold the stop for its whole 2 s. |
| Treat every start as a stall since the last daemon died. | A node that an operator starts after two seconds would fail calls that had not waited at all. |

Now a daemon records the age of its oldest late call every 200 ms, and the next one treats that as a stall. Our first version
recorded it only at an orderly exit, and a review showed a call of 6.5 s across a crash, and one of 9 s behind daemons that ended while starting. A daemon that is still starting at
the calls' deadline fails them, as the supervisor does while there is no daemon. That takes a thread while it starts. The supervisor could
do it only with a handshake in both directions, because the two must never read the device together.
In nine runs with two such faults each, on a busy machine, the longest wait was 4.35 s.

At first every slow start was a stall. On two cores a start took 1.4 s, so a write that began afterwards and met a paused lease holder
failed before the lease had expired. A start now counts only if a call is waiting on the mount when the daemon begins to serve.

## A node that would not die

A supervisor that was killed with its daemon could stay until `umount -f`. **We guessed** that its warden was
dropping a page that was being read, and wrote a test for that, which passed on the old code: on Linux 7.3 a
signal ends that wait. Two others it does not end, and both were reproduced: asking the mount for a size, and
raising a size over a page that is being read. The waiting thread keeps `/dev/fuse` open, so the mount never aborts.

The warden cannot do without the device, so it has one of its own, in a process of its own. What a dead daemon
had read then fails when the supervisor dies. What nobody had read, the warden fails itself, and then exits. Pages are no
longer read in the background, so killing the reader frees them too. If the warden is killed in the second
wait and the reader is not, both stay until the node starts again, which now removes its old mount by force.

A frozen supervisor now holds nobody up. We did not end a node's session for a frozen *warden*, since its programs
would go on reading old pages. The daemon sends it `SIGCONT`.
