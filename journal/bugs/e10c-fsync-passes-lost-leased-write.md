# E10c. An fsync on another machine succeeded although a leased write was lost

Found by the review of 3d6dfa5, in its part on the engine.

## How it showed

Node 2 held a write lease and was cut off, and a write there returned. An `fsync` on node 1 waited for the lease to
expire, and then succeeded. The write was gone. The same happened when the write had returned on the primary's node, and was lost with it.

## Cause

The primary treated a write lease that ended with its session like one that had been returned. And after a takeover, no survivor knew which
files had lost writes.

## Fix

When a session expires, the primary notes the files whose write leases it held (`engine/src/primary/lost_leases.rs`). It
does the same when a node says, as it opens a new session, that it lost leased writes with the old one. Every `fsync`
from another node that waited for such a lease fails. If none waited, the next one fails, unless the file has been
changed since. So does the first from each other node that had the file open, and that node then fails one for each of its
processes that uses an older descriptor (`engine/src/writers/owed_errors.rs`).

A metadata entry passes those files on to later primaries. A review found that a handover just after a takeover forgot the holders that had yet to answer, so a handover now waits until they have answered or expired.
The same review found that a session which was closing for lack of use counted as such a holder, so a takeover failed the `fsync`s of its files needlessly. The primary now records that a session has been closed with no write lease
(`a_takeover_fails_no_fsync_for_a_session_that_was_closing…`). If a holder is lost together with the primary, an `fsync` waits for it, and
then every file that it was the last to change counts as leased.

A write that returns on the primary's own node leaves no trace when that node is lost. So it no longer returns before its commit if another node has the file
or directory open (`engine/src/open_files.rs`). Each renewal brings a Bloom filter of a node's open and leased files. An `open` from another node also stops
processes from logging writes to the file, and waits for what they have logged. That revokes their tokens for other files too, until the next write or `fsync` of each.

### Which of the remaining cases break a promise

The documents promise that an `fsync` commits every completed change to the file, by any process, and all earlier changes in the volume. Three cases fell short of those words.

| case | the promises | outcome |
| --- | --- | --- |
| A lease was lost while several processes had the file open, and only the first `fsync` failed. | The primary knew of the loss, and let an `fsync` confirm a file that lacked a completed write. Linux tells every open descriptor. | Fixed. |
| The descriptor was opened after the writer's machine had been lost. | None is broken. A crash may take a writer's unsynced tail (promise 2), the writer is fenced, and nobody has read the write. | Open, against the documents' wording. |
| The change was to another file. | Likewise. | Likewise. |
| The descriptor's machine had no session when the change was made. | Likewise. | [Fixed](e10c-node-that-was-away.md), by failing that machine's `fsync`s. |

In the two open cases no surviving machine has heard of the write. A run in which the lost primary acknowledged it and a run in which it did not send the survivors the same messages, so the `fsync` gets the same answer in both.
Either it fails after every takeover, which breaks the promise that calls go on, or no write returns before a replica has heard of it.

We tried the second way, by letting no change be unstable. Both expected failures then stop showing, because their write no longer returns. But `a_write_returns_before_its_commit_again…` fails, as do ten more directed
tests, most of which need a write that returns before its commit. The requirements ask for just that: writes go to a local log, and are replicated on `fsync`. So we undid the change. A mark that is committed before a file's first
change has the same cost for every delivery, and would fail calls after takeovers that lost nothing. We did not build that.

A lost lease was also not reported once the file had been changed again, nor to a node that had no session when the lease was lost. Both have [since been narrowed](e10c-changed-again-or-away.md).

## Test

`an_fsync_on_another_node_fails_if_a_leased_write_is_lost_with_its_holder` and
`an_fsync_on_another_node_fails_if_the_holder_gives_up_its_session_and_a_leased_write` in the engine's
`directed/fences.rs`. The review's case now passes.
The same file has `an_fsync_on_another_node_misses_no_write_that_is_lost_with_the_primary`, the four tests that follow it, and
`a_handover_remembers_a_write_lease_that_was_lost_with_its_holder`. The library's tests have `an_fsync_on_another_node_misses_no_write_that_dies_with_the_daemon`.
`an_fsync_after_another_has_failed_misses_no_write…`, `each_process_that_had_the_file_open_is_told_once…` and `a_handover_just_after_a_takeover…` test the later fixes.
`known_bug_an_fsync_through_a_later…` in `directed/fences.rs` shows what is open.

## Cost

A handover within 3 s of a takeover can wait until those 3 s are over. An `fsync` on a healthy node can fail once for each process because another node died holding the file's write lease, even if that node
had lost nothing. If that node died together with the primary, so can the first `fsync` of any file that it was the last to change.

On the primary's node, a change to a file or directory that another node has open or leased takes a commit, until 250 ms after that has ended. So does every change until
each session has first renewed, and most changes while another node has over 20,000 of the volume's files open. A file to which writes may be logged gets no read lease.
None of this was measured. Two messages, one request of the library and the metadata entry need version 2.

## Attack

A second review killed all three of the holder's processes, after the writer had exited, and had the node back within
the lease term. The recovery table had been discarded, so the waiting `fsync` succeeded. The table is now kept while it
has a leased write (`a_new_mount_reports_the_leased_writes_that_were_lost_with_the_old_one`). A machine that reboots
within 3 s would still say nothing.

Another review cut a primary off under busy writers, while another node had the file or the directory open. That was done 16 times on real nodes, with and without the library on each side, and no
`fsync` succeeded over a loss. The fix for a handover was only read. The documents had been narrowed to excuse what is left, which is no fix, and so
it is a known issue again.

A review attacked the later fixes on real nodes. The script for a handover just after a takeover passed. A holder then died with a leased write while four processes on another node had the file open. All four got `EIO` when they
called `fsync` in turn, with and without the library, and also across a reload of their node. As the fix was first made, only one was told in each of these cases, which showed in two runs of two:

- They called `fsync` within one round trip, under the library. The route looked for an owed error only before it sent a call.
- The file lost a write for the second time. The route still counted them as told.
- The volume moved after the first had been told, and the others were on another node.

The fix for a session that was closing was not in the programs under test.

A later review attacked that fix with sessions that end at a stop or a crash. Closing for lack of use was only read. A lease holder was stopped or its daemon was killed, in some runs while it was cut off, and the primary was then frozen.
The write was lost in two of those runs, and all four processes that had the file open got `EIO`.

**A needless error remained.** If the holder's node is stopped in good order and the primary is frozen just afterwards, those `fsync`s give `EIO` although the write is there. That showed in three runs of three, and also before the fix.
They succeeded if 5 s passed between the stop and the freeze, or if the node was not stopped. That has [since been fixed](orderly-stop-looks-like-lost-lease.md).

## Repairs

**Still open:** the simulator's seed 3100003679 with `--spaced` found a needless error. A node learns of a lost lease only from the first `fsync` that fails, and then fails one for each process whose descriptor is older than that report, although it may be newer than the loss.
Linux does the same with an error that nobody has seen, but the simulator's checker allows only the descriptors that were open at the loss. A fix needs the time of the loss on the node's own clock, and a time that was too early would let an `fsync` succeed over a lost write. We have not tried it.
The expected failure is `known_bug_a_descriptor_that_is_opened_between_a_loss_and_its_report_is_not_told`.

## Attack on the repair

A review made one file lose a leased write six times in a row, three times together with its primary. All three processes that had it open got `EIO` each time. The needless error that is still open was only read.
