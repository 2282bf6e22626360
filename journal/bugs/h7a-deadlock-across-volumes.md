# H7a. A deadlock of `fcntl` locks over two volumes is never reported

Found by the review of 3d6dfa5, in its part on the project's history.

## How it showed

Two processes each held a lock and waited for the other's. Within one volume, one of them gets `EDEADLK`. With the files in two volumes, both waited until a signal came.

## Cause

Each primary follows only the waits of its own volume.

## Fix

A wait whose process holds a lock in another volume sends a *probe* every 500 ms (`engine/src/route/deadlocks.rs`). Its primary passes that on to the nodes of the owners that are in its way. The shards
of such a node share the probe, and pass it on along that owner's own waits. A wait whose probe comes back is cancelled at its primary, and fails with `EDEADLK`. It passes on no probe of a lesser origin, so only one wait of a cycle fails.

At first a probe was dropped after 16 steps, so that it could not go round a cycle of other waits for ever. A cycle of over 17 waits was therefore not found. Now each wait passes each probe on only once, and the steps are not counted
(`a_deadlock_of_eighteen_waits…`, which was an expected failure). A node still keeps at most 4,096 probes at a time.

A review also found that the fair queue could *cause* a deadlock over two volumes, in a program that has none on a local disk. A reader may overtake a waiting writer if it holds a lock, but the primary knew only of its own volume's.
The request now says whether its process has taken a lock or a lock file in any volume. A process that has only inherited a `flock` still queued, until [a later fix](#inherited-locks).

A second review found by reading that a wait that was being cancelled as deadlocked gave `EINTR`, with no signal, if its session ended just then. It now gives `EDEADLK`.
`a_deadlocked_wait_whose_session_ends_does_not_report_a_signal` failed before that repair, which has not been attacked yet.

## Test

Case H7a, and in the engine's `directed/locks.rs` `one_wait_of_a_deadlock_over_two_volumes_fails_and_none_of_a_chain` and `a_reader_that_holds_a_lock_in_another_volume_does_not_queue_behind_a_writer`.

## Cost

Both need version 2, which has two more messages for probes. Such a deadlock is reported after about a second, and not at once. A cycle through a `flock` is not found, as on Linux. A long cycle takes up to 50 ms more for each of its waits.
A wait can fail needlessly if a signal ends another wait of its cycle while the probe is under way. More readers may now overtake a writer.

## Attack

A review looked for a false `EDEADLK` on real nodes. Twelve processes on four nodes took ranges in three volumes in a fixed order, with and without the library, in both clock modes, and in four of six runs through handovers and frozen primaries.
About 1,600 such transactions got no error, and no range changed under its holder. Six more processes took locks in any order, and got `EDEADLK` 172 times in five runs. In the sixth run they hung. The script for the fair queue passed.

The fix, as it was first made, missed some deadlocks on the primary's own node. Three processes there, with two locks in one volume and one in another, were still waiting after 15 s in two runs of two. Of 24 placements of a deadlock of two processes,
only that with both on the primary's node and both volumes in one shard hung. By reading, such a probe arrives at the very instant at which the wait last took its probes, and so is never taken. That probably explains the sixth run too.

**Repair.** A wait now also takes the probes that arrived at that instant. `one_wait_of_a_deadlock_over_two_volumes…` has a case with both processes on the primary's node, which failed before.

A second review attacked that repair on real nodes, and found nothing. The script with three processes passed. Then 56 cycles of two to five `fcntl` locks ran over two to four volumes, on the primary's node and on others, with and without the library.
Each gave exactly one `EDEADLK`, and 56 like chains without a cycle gave none. The change that gives a deadlocked wait no `EINTR` when its session ends was only read.

## Inherited locks

We found by reading that a process which had only inherited a `flock` still queued behind a waiting writer, and so could deadlock. Its node knew only of the lock's taker.

The node now inspects the descriptors of a process that a waiter may be holding up, as it does after [the loss of a lock](e10a-inherited-lock-is-not-fenced.md). If a request does not wait, the primary says whether only a waiter
is in its way, and the node then inspects the process and asks once more. A request that has waited for 500 ms becomes a holder's if its process is found to share a lock, and [keeps its place](heir-loses-its-place.md).

The tests are `a_reader_that_has_inherited_a_flock_does_not_queue_behind_a_writer` and `a_waiting_reader_overtakes_a_writer_only_if_it_has_inherited_a_flock`, in `directed/locks.rs`.

This needs version 2, in which that refusal has an error number of its own. It costs one listing of the process's descriptors for each volume in which the node has an inheritable lock. A request that does not wait is refused
if those take over 500 ms. An heir that is waiting for a held lock goes to the end of the queue once.

## A later attack

A review made cycles of 2, 18, 24, 40 and 70 waits over three volumes and four nodes, some under the library, and with reloads or handovers in two of them. In each of the six, exactly one wait got `EDEADLK` and all the others ended. Chains of 23 and 39 waits without a cycle gave no error. Nothing was found.

## A later attack

A review ran the deadlock of an heir on real nodes in four placements. It ended after 2.2 s in each, and hung before the fix. Heirs that were found only after a wait of 7 s got their locks, and cycles of `fcntl` locks among heirs gave one `EDEADLK` each.
Eighteen processes, twelve of them heirs, took 5,360 locks with signals, 62 `volume move` commands and 5 faults of the primary. No lock had two holders, no wait hung, and no `EBUSY` reached a program.
