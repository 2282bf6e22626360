# E10a. A process that had inherited a `flock` lost it without being fenced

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

`kcmp` tells the taker's open file from other opens of the same file. If the taker has exited or closed it, every
process that has the file open is fenced.

## Test

`whoever_has_inherited_a_lost_lock_is_fenced_even_if_forked_after_the_loss` in the engine's `directed/fences.rs`, and on
real nodes `a_lost_flock_fences_those_who_inherited_it_and_not_those_who_opened_the_file_themselves` in
`promises/leases.rs`. The review's case now passes.

## Cost

While such a file is open, a process's first call on the volume takes one reading of `/proc/PID/fd` longer. If the taker
is gone, a process that opened the file for itself is fenced needlessly, and so is one whose descriptors the daemon may
not see. While the taker lives, the latter kind is not fenced. A command that was started with the descriptor closed, as
by `flock -o`, shares no lock and is not fenced. The taker is kept in a new entry of the recovery table, at version 2.

## Attack

A second engineer found three faults on real nodes.

- An heir was missed if the taker had closed the lock's file and opened it again. A taker that has closed a descriptor of that
  open file now counts as gone.
- An heir was missed if its main thread had ended. The daemon now reads the descriptors of a live thread.
- The children of a process that had lost an `fcntl` lock were fenced, although they never had it. FUSE does not tell
  such a lock from an open-file-description lock, so the node now goes by the owner that the kernel names in the process's reads, writes and closes
  (`a_lost_fcntl_lock_does_not_fence_the_children_of_a_holder_that_has_written` in `promises/leases.rs`). **It remains** for a holder on the bare mount that has
  made none of those in the volume, and at version 1 after a restart: each child that inherits the descriptor gets an error for its first call and for its first change.

`an_inspection_leaves_out_a_process_lock_and_distrusts_a_taker_that_has_closed_its_file` in `writers/tests.rs` tests the
first and the last. At version 1, a daemon that restarts after the loss no longer looks for heirs. By reading, a process
with very many descriptors delays the inspection of others in its shard.
