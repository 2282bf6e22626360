# V7. A daemon's crash forgot the errors that its other processes were owed

Found by a review of the fix for [E10c](e10c-some-processes-are-not-told.md). Two of E10c's remainders had the same cause.

## How it showed

A node died with a leased write that had returned, while four processes on another node had the file open. In each of these cases, an `fsync` there succeeded over the lost write:

- Their daemon crashed after the first process had been told (V7).
- The primary's answer to the first `fsync` was lost with a connection, and a second process called `fsync` before that call was resent.
- The first process was killed while its `fsync` waited at the primary, and the next `fsync` used a new descriptor.

## Cause

The primary counted a node as told as soon as it had sent one error. The node kept the duty to tell its other processes only in memory.

## Fix

The primary fails a node's `fsync`s of the file until that node acknowledges the loss (`InSession::LossNoted`). The node does so only when a live process gets the error, and only after it has put the loss in its recovery table
(`engine/src/writers/owed_errors.rs`). The table also says which processes have been told, so a restart does not tell them again.

A loss is named by the session that held the lease. So the node can tell a repeated report from a new loss, and it repeats the acknowledgement before each later `fsync` of the file, to whichever node is the primary by then.
At first it stopped doing so when the file was closed. In the simulator's seed 3300003021 with `--spaced`, the primary died 56 ms after a report, and its successor gave the error again. A daemon now remembers up to 4,096 such files
(`a_report_that_the_primary_has_not_recorded…`).

An `fsync` that the kernel resends to a new daemon fails even if its process counts as told, because the last daemon may have died between recording that and answering.

## Test

Case V7. In the engine's `directed/fences.rs`: `each_process_is_told_once_of_a_lost_leased_write_although_its_daemon_crashes`, `a_report_that_is_lost_on_its_way…`,
`a_killed_fsync_at_another_machines_primary…` and `a_lost_leased_write_is_reported_once_although_the_acknowledgement_is_lost`.

## Cost

Version 2 has two more messages and two more entries of the recovery table. Each later `fsync` of a file that has lost a write sends one more small message, from a node that was told.
Several nodes can each fail the "first" `fsync` after a loss, if they call it within one round trip. If the acknowledgement is lost, the file is closed, and the daemon then restarts, the node gives the error once more.
While the recovery table is over half full, a restart can tell a process a second time.

## Attack

A review lost a leased write while four processes on another node had the file open, two of them under the library. With two reloads of their daemon, or with the primary lost too and four handovers, each process got one `EIO` and no second (one run each). Before `finalize` only the first process is told. A crash between the errors was tried only for a missed takeover, and lost replies and killed callers were only read.

A review made one file lose a leased write six times, and had it closed after each report. The remembered acknowledgement never hid the next loss (18 of 18 `fsync`s failed), and no new descriptor got the error again.
