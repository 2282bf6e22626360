# E10a. A process that had inherited a `flock` lost it without being fenced

Found by the review of 3d6dfa5, in its part on the engine.

## How it showed

In the shell's `( flock 9; ... ) 9>lock`, the node was cut off for 5 s and another machine took the lock. The old
holder's write and `fsync` then succeeded.

## Cause

A lost lock fenced only the process that took it, which here had exited, and the lock's own descriptor, which the others
never use.

## Fix

For as long as an open file that has lost a lock stays open, each process's first call on that volume waits until the
daemon has looked at its descriptors in `/proc` (`engine/src/writers/heirs.rs`, `fuse/src/descriptors.rs`). A process
that shares the open file is fenced. One search at the time of the loss would have missed the commands that the shell
forks later.

A process that has the file open may have opened it for itself. If the taker still has its descriptor, `kcmp` clears such a process. Any other
is settled by a *prober* (`fuse/src/identity.rs`): a short-lived process that borrows the descriptor with `pidfd_getfd`, and makes a request through it, so that
the kernel names the open file. That also gives the open file's name as an owner of locks, which tells its `fcntl` locks from those of a process, which nobody inherits.

## Test

`whoever_has_inherited_a_lost_lock_is_fenced_even_if_forked_after_the_loss` in the engine's `directed/fences.rs`, and on
real nodes `a_lost_flock_fences_those_who_inherited_it_and_not_those_who_opened_the_file_themselves` in
`promises/leases.rs`, with `a_lost_lock_of_an_idle_holder_fences_its_children_only_if_it_is_the_open_files`. The review's case now passes.

## Cost

While such a file is open, a process's first call takes one reading of `/proc/PID/fd` longer, and a prober's few milliseconds if it has that file open.
A node that may not trace the process, or whose prober takes over a second, fences it if it may share the lock. If the node cannot even see its descriptors, it is fenced
only if the taker is gone. A command that was started with the descriptor closed, as
by `flock -o`, shares no lock and is not fenced. The taker and the owner are kept in new entries of the recovery table, at version 2.

## Attack

A second review found three faults on real nodes.

- An heir was missed if the taker had closed the lock's file and opened it again. A taker that has closed a descriptor of that
  open file now counts as gone.
- An heir was missed if its main thread had ended. The daemon now reads the descriptors of a live thread.
- The children of a process that had lost an `fcntl` lock were fenced, although they never had it. FUSE does not tell
  such a lock from an open-file-description lock, so the node now goes by the owner that the kernel names in the process's reads, writes and closes
  (`a_lost_fcntl_lock_does_not_fence_the_children_of_a_holder_that_has_written` in `promises/leases.rs`). For a holder that has
  made none of those, the prober decides. At version 1 it cannot after a restart, since the owner is not stored.

The promise check then found that the fix fenced readers who had opened the file for themselves, once the taker had exited. The prober ended that.

`an_inspection_leaves_out_a_process_lock_and_distrusts_a_taker_that_has_closed_its_file` in `writers/tests.rs` tests the
first and the last. At version 1, a daemon that restarts after the loss no longer looks for heirs.

Another review attacked the prober on real nodes.

- One user kept a file with a lost lock open, and forked 1,000 children. Their probers filled the shard's one queue, and other users' first calls failed with `EIO` after 3.8 s.
  So did 100 children with very many descriptors, which was so before the prober too. Each user now has a queue for listing descriptors and another for probers
  (`a_job_that_blocks_delays_no_job_of_another_key` in `daemon/src/core/shard/lanes.rs`). In the same runs, other users' calls then took under 0.1 s. Beyond 32 busy users, the rest share a queue.
- When that user's calls timed out, other calls on the same directory failed for 0.3 s, which happened once in each run. The node does that to empty the kernel's queue behind a call that has timed out. After a wait for an inspection
  it now fails only the same user's calls, since others have their own queue for inspections (`a_users_slow_inspection_fails_no_call_of_another_user`). That costs nothing.
  **Still open:** that user's other processes still fail (`known_bug_a_process_that_is_slow_to_inspect_*`). If they were spared, each would hold up the directory for its own inspection, and everybody could wait for over five seconds.
- A user who swapped the descriptor for a file on a FUSE mount of their own left 3 of 14 probers hanging for good, each with a thread of the daemon. The node now starts none while 256 hang,
  and falls back to fencing whoever may share the lock. That limit has no test.

A review found the repair incomplete. Beside 200 heirs with 15,000 descriptors each, another user still got `EIO` for 0.3 s in three runs of three, and in another directory.
By reading, an heir whose inspection ends just before its deadline is refused as fenced, and that is taken for a timeout of everybody's queue. With 600 heirs that had few descriptors, none of 2,773 calls of other users failed.

## Repairs

Found by a review of the last fix: an heir whose inspection ended just before its deadline was refused as fenced, and the node took that for a timeout, which failed every user's calls for 0.3 s.
A late failure now counts as its user's own if the call spent at least half its time waiting for the inspection. The test is `an_inspection_that_ends_just_before_its_deadline_fails_no_call_of_another_user`. It costs nothing.

## Attack on the repair

After the repair, the case with 200 heirs of 15,000 descriptors each was run once more, and none of another user's 747 calls failed. The change was otherwise only read.
