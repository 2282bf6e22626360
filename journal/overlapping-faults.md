# Needless errors and long calls when faults overlap

> - **Problem.** [The seventh check](checks/promise-check-7.md) had 37 errors on sound volumes, renames of 6 s, and a stall of 9 s with no known cause.
> - **Options.** Guess better what the kernel has queued, or look in `/proc` once a call is late.
> - **Decision.** Look. Where that shows nothing certain, the five seconds come before the needless error.

All runs on real nodes were made at a load average of 80 to 170.

## A stall of 9 s (Y10)

The logs showed that each stalled file had just had a change of unknown outcome. Three waits formed a cycle:

1. Calls on a file wait until its cancelled change is settled.
2. If the change was made, the reply that settles it waits until every kernel has been invalidated.
3. To lower a size, the invalidator has the kernel fetch the file's attributes. That is a call on the file.

Only that call's timeout broke the cycle. It now passes the cancelled change. That is safe, since a change that is made after it brings another invalidation.

The simulator had missed this because its kernel acknowledged at once. With the lookup added it still showed nothing: its processes close their files after an error, which
ends the callback. We added processes that keep them open, and a test that counts long waits as well as errors. That failed in its sixteenth seed. Being a new primary had nothing to do with it.

## The simulator's seed 50065

With `--virtualized --contended` it failed at 7ae4163a, and has moved since. Nothing was lost. There were two causes, and each now has a directed test.

- A guest was paused while it was alone in a pre-vote. Its clock stood still, so on waking it took pre-votes from 10 s before for fresh ones. Its claim deposed a sound primary, and stopped the volume for 2.9 s.
  A guest that has been alone for 250 ms now claims only after a further round trip. Doing so always would slow every handover. With only this change, the seed passes at 7ae4163a. A pause in the last moment before a claim remains, as a case of K7.
- That node had no session left, and a new primary announced itself only to sessions. So its route went on failing calls at once until it next asked, up to 100 ms later. A candidate now remembers who has asked.

## A lost update, in seed 8012149

One of about 40,000 fresh seeds failed, with `--killing --straddling` at e95674f7. A holder's write to another volume was queued, because its node was cut off from the lock's primary and could get no tag.
The holder was killed. Its unlock was held for that write, and after a second the route answered it and forgot the holder. The write then seemed to rely on no lock, and was sent without a tag,
after the lock had passed on. The route now remembers a holder for as long as it has a change pending in another volume.

Seed 9103086 then lost an update too, but there the simulator was wrong. It answered a drain after 20 µs, whether or not every shard had taken the dead process's calls. The daemon waits for all of them, and the simulator now does.
Seed 18493189, with `--virtualized --heavy` too, showed the same gap for throttled writes, which the daemon admits in a drain.

## The rest of that class

A change gets its guard when it is sent, from what the node then knows of its process's locks. So we went through each place that forgets a lock, with a change still queued. Each row failed in
the engine's `directed/unsent.rs`. The simulator had found none: its processes inherit no locks, and its far locks are not lock files.

| what was forgotten | now |
| --- | --- |
| A lock file's shard heard of the exit first. Another shard then made a logged or throttled write. | An exited process's locks stay listed until every shard has heard. |
| The session ended between those two moments, and fenced nobody. | It fences such a process too. |
| A dying heir closed the lock's descriptor, before or after the loss, so no inspection could find it. | Its pending changes become *void*, and are never sent. |
| An inspection came too late, and the change got a tag of the next session. | The same |
| The mount abandoned a queued change of names. That error counted as the report of the lost lock. | The same |
| A held unlock was answered, while a write that was logged after the expiry waited for news of the session. | A holder whose session had lapsed is not forgotten. |

One test hung. After a late inspection, a route and a primary on one node passed a refused change back and forth within one turn, whose clock never moves. The route now keeps a change that its primary would refuse.

We did not give each change its guard on arrival instead. A throttled write has not arrived, a logged one has no guard, and nobody is known to be an heir yet.

## An exit that the node has not heard of

A parent kills and reaps its child, and releases a lock. We suspected from reading that the child's throttled write could then land late. Killing a writer at random showed nothing in 70 tries, since the
report of the exit usually wins. With the node frozen for 150 ms, so that it found the write and the release together, the write landed under the next holder in one try of five after an unlock,
and in all eight after the removal of a lock file. Our first such test seemed to fail nearly always, but its write had been logged, and so had returned before the kill. There were four gaps.

| gap | now |
| --- | --- |
| A change that is throttled, still in its log, or in the middle of its path is not pending, so no release waited for it. | A change is numbered, and then dropped if its process has ended. |
| The daemon looked for dead writers before an unlock, but not before a `close` or an exit. | The route looks, wherever a release begins to wait. |
| A downgrade or the removal of a lock file ignored dead writers in other volumes, so that no stranger could fail it. | It waits for those that are known to be the holder's descendants or heirs. |
| A parent can see its child's pipe end before the child can be reaped, and a pidfd shows only the latter. | After a release by an ancestor, the node reads `/proc` once. |

The first rule costs one `poll` of a pidfd for each change that waits for its answer. A logged write costs nothing: it has returned, and other calls on its file wait for it.
An unlock got cheaper, since it used to poll every process with a pending change, and now polls only related ones.
We did not drain the descendants' logs at each release instead. That takes a turn of all nine shards for each descendant, and a server's master has thousands.

An independent review of the earlier fixes found three more gaps. Each has a directed test that failed.

- **`exec` ends a thread, and no exit is reported.** That thread's rename was still looking up its names when the new program unlocked. On real nodes it was made under the next holder in six tries of six, and now in none of six.
  A release now drains its process if that has got a channel since it took the lock, or if the release comes through the mount. A program after an `exec` must do one or the other.
- **No lock need pass on at all.** A dead child's write that was parked at the primary could land on top of its parent's fsynced repair. A call that finds a dead process's change to its file or directory
  now cancels that, as a timeout does (`route/dead_callers.rs`). At version 2 it can only wait. The exit also cancels a large write, for other machines' sake.
  With 150 ms added to each flush and eight large writers, we killed a ninth and rewrote its file. That lost 2 files of 12, and now loses none.
- **A void change was sent in the turn in which it had arrived.** The route took an unmoved clock to mean that nothing could have happened, but another shard's thread runs meanwhile.

A descendant that does not share the lock's descriptor is covered only when the lock is released. If the lock is lost instead, nothing guards that process's changes.

## An unlock of 5.1 s, in seed 75005265

With `--harsh --killing --straddling`, a killed holder's unlock was held for 0.7 s behind its write, and then met a cut. A held call's deadline is moved on in every turn, so it had 4.4 s more.
While its caller waits, the deadline now counts from its arrival. It still cannot pass during the hold, since that caller is answered after a second.

## Seeds that asked too much

Seed 71032257, with `--killing --straddling`, left a volume waiting for `accept-loss`. A move had ended 0.2 s before all power was cut, and the map did not show it yet. One record was then damaged on two members,
and the third had never received it. The simulator means to leave each record with one member, but went by the map, and so counted the replaced copy. It now goes by the nodes too.
The nodes were right to stop and say so. The replaced copy kept its data, but cannot offer records. That is a case of two copies that fail together.

Seeds 72002974 and 72004786 combined `--cramped --virtualized` with other modes. Their last read-back did not end within its 20 s. Nothing was stuck: each node had made 830 to 1,090 calls,
at 20 ms each over links of 4 ms, and none took 0.5 s. We left the limit alone, so those two modes do not go together.
That needs no fault. It is Y16, and its test passes with trusted clocks.

## The 37 errors

Only one run's tapes were kept, so we grouped the others by the summaries' calls and durations.

| errors | cause | now |
| --- | --- | --- |
| about 15 | A call shared the deadline of an earlier one on its inode (Y8). | Removed for nearly all writes. It remains for changes of names. |
| about 11 | A call met both faults itself, or in the queue of renames. | Promise 5 requires these. |
| 5 | A lock's holder was lost, and its other volume was down. | The same |
| 3 | Y10 | Fixed |
| 3 | A starved reload (Y2) | Open |

[We had called Y8 a limit](one-deadline.md#a-write-just-after-a-slow-one-y8), because any process may be the sleeper. But a sleep for an inode's lock is uninterruptible, and few threads are in that state.
Once a change with a borrowed deadline has waited 125 ms, the daemon lists them (`fuse/src/page_cache/sleepers.rs`). If none can want that inode, the change gets its own deadline.
Any thread that we cannot place counts as a sleeper, so a kernel that renames its functions costs only the gain.

We measured with a plan of three such pairs of faults, each a lost node and then a cut 2.5 s later. Each column is one run, so small differences mean nothing.

| | before | the first search | now |
| --- | --- | --- | --- |
| writes that failed early | 7 | 6 | 1 |
| their processes' next writes, which were fenced | 4 | 4 | 1 |
| all errors on sound volumes | 31 | 38 | 39 |
| calls over 5 s | 8 | 0 | 0 |
| longest call, s | 6.00 | 4.65 | 4.73 |

**The total has not fallen.** Most of it is now renames, some of which used to succeed after more than 5 s. While any rename is queued, a change of names keeps the older deadline, since that rename may need its directory.

The first search gained nothing. Threads that wait at the gate or for a reply are uninterruptible too, and we took them for sleepers. The audit also writes from new threads,
which were charged for a stall that had ended before they started. A thread that had been waiting for a lock was charged in the same way.

## A rename that slept through its first fault (Y6)

Only a late reply marked a rename as old, and one that is asleep for the mount's lock gets none. But each makes a request before it sleeps there. While any step is late, a thread that has been silent
for 2 s since its last step is now inspected once. We take the last two rows above for its gain, but did not run it by itself.

A rename can still wait for a directory whose lock a younger `create` holds. We do not know which directory, and abandoning every late change of names would fence bystanders.
Nor do we abandon renames that are slow but under 500 ms, since a busy machine would then fail them.

**A sleeper's own request.** In `random-plan 2026901`, a rename succeeded after 6.7 s. It slept through one takeover, the renames ahead of it took another 0.8 s, and its own primary crashed just as its turn came.
The engine charges a stall only for 750 ms, so the rename had a new deadline. We inferred that from the order in which the renames ended, after first suspecting a directory's lock.
A longer limit would charge every lookup on the node. But the mount already knows a sleeper's age, so it now abandons that rename's own request at 4.65 s, if that has waited 500 ms.
It also looks for sleepers for 2 s after a late reply. A unit test has these times. We have not reproduced them on real nodes.

## A call that the library leaves to the kernel

An `unlink` took 6.75 s. It waited out a cut, was declined for its sticky directory, and met a lost primary on the mount with a new deadline. The library does not say which thread calls,
so a declined walk now passes its wait to its process's next request through the kernel. Another thread may take it instead. We did not charge every walk's wait so, since the program's next call would then fail early.

On four nodes, we cut one off for 2 s during an `access` that is always declined, and again before its retry. That took 6.7 and 6.6 s before the change, and 4.4 s twice after it.
A `getdents64` of 6.3 s, whose lazy directory was upgraded between two faults, has not been traced.

## A reload beside a cut link (Y3)

A stopping replica stayed for a takeover whenever it had lost its primary and heard the third copy. If that copy has not joined its pre-vote within 400 ms, it still hears the primary, and no takeover will come.
The node then leaves 2.9 s after the cut, by the limits in the code. We tested that only in the engine.
Under the audit's load, where calls do wait for the lost primary, such a reload took 3.5 s, and five calls on other volumes still failed.

## Fresh plans

These ran on a development build, at a load average of 130 to 170. No rule on data or locks was broken, and `unheard` (Y9) was in each run.

| plan | calls over 5 s | longest, s |
| --- | --- | --- |
| `random-plan 1753001 120 all`, untrusted, `OWN_CLOCKS` | 21 | 7.58 |
| `random-plan 1753002 120 all`, trusted | 3 | 7.39, for a step of several calls that a crash cut short |
| its first faults again, without the crash, and two more reloads | 3 | 6.00 |

Many of those calls succeeded slowly, also beside no fault, which is starvation (Y2). But two seem to have had a second whole deadline (Y11). The `fsync` came in
`4 on 4 reload; 8 on 1 signal KILL daemon; 11 oneway 2 1,3,4,5; 13.8 heal`.

**The create of 7.6 s** had succeeded: its file is in the last scan, with an inode number from just after the takeover. Yet its `open` failed when the route gave up in the second fault.
The kernel checks a new file's mode within the `open`, and we had taken a create for the end of its system call. A directed test with those steps took 7.05 s. That check now shares the create's deadline, and the first write does not.

**The `fsync` of 6 s** is inferred, since no log shows a call's steps. The node's other upgrades on that volume took 4.4 to 4.7 s, and this call ended as the second lost node's session expired.
So its last step probably came after the stall had been forgotten. Keeping a stall for as long as its thread makes requests would charge a loop of `stat` for ever. This remains as Y11.

The `unheard` events were late, by up to 72 s. The three watchers that we followed were still hearing names when their tapes ended, so those tapes cannot show that none was lost.

## Outages that stay

Each has an expected failure. None loses data.

**U8** is two missing copies: one never had the volume, and the other is dead. The survivor [cannot tell](bugs/u8-primary-dies-after-create.md#why-the-rest-is-a-limit) that from a third copy that committed writes and then lost its disk.
Opening a volume only once all three copies have their marks would be safe. But the volume is then down for the whole absence of one node, instead of only if a second fails, and no volume could be made while a site is lost.

**C11.** A handover needs a release at the copies and a claim in etcd, and no step does both. If the release is first, losing etcd leaves nobody who may lead. If the claim is first, a late one deposes a primary that
has resumed, which [was worse](bugs/c11-handover-loses-map.md#attempts). Only elections without etcd remove the gap, and a restarted replica relies on claims to know that it has forgotten no vote.

**U7.** A rebooted node cannot tell whether its disk is old. With an old list of volumes it would answer for directories that are no longer pinned, and hide mail. A peer's list is no proof, since that peer may have been cut off
from a removal that this node confirmed. It takes a quorum that witnesses each disk's age, which is a second etcd.

**H7.** The kernel has no timeout for one request. Another process could answer with `EIO`, but a daemon that wakes may then make a change that it had already read, after the error and with no fence.
So the daemon must first be killed. A supervisor that does so after 4 s would be safe, and we have not built it. It would turn every long stall of a starved node into a crash, and it does not help
if the daemon is stuck in a disk's driver, where it cannot die. We [later built one](watchdog.md) that spares a starved daemon.

**K49** has two halves. A restart of over 3 s looks like a death to the primary, which must then free the locks for promise 5. For an unanswered change there is a safe design, which we have not built:
hand it on with the session, for the next daemon to cancel before it releases any lock. That needs a new format, and the library's server must first show that none of its unanswered calls is a close.
A stop already waits for takeovers and silent holders, so this would help only beside a volume that is down or very slow.
