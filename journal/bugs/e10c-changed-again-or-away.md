# E10c again. A lost leased write went unreported after another change, or to a node that was away

Found while fixing [E10c](e10c-fsync-passes-lost-leased-write.md).

## How it showed

A node was lost with a leased write that had returned. A process on a second node was told. A process on a third had had the file open all along, and its `fsync` succeeded. That happened if the second node had written to the file meanwhile,
and if the third had been without a session when the lease was lost.

## Cause

Any change to the file ended the report for every node. And the primary forgot a node's open files with its session, so it did not count that node among those to be told.

## Fix

A change, or a lock that brings a write lease, now ends the report only for the node that made it (`note_change` in `engine/src/primary/lost_leases.rs`). The primary also keeps the filter of open files of each session that has ended, since a node can open nothing more until it has another.

### What remained

All three of these have [since been taken up](e10c-warnings.md).

- **A node that has itself changed or locked the file** is not told. We built that too, by letting no change end the report, at the primary or at a node. The expected failure then passed, and so did 1,400 seeds of the simulator with `--spaced`.
  But `a_later_delivery_to_a_file…` failed: a process that opened the file long after the loss got `EIO` for its own write. The primary knows only which nodes may have had the file open or leased, and for its own node that is every file.
  So one node's death would fail later deliveries to every mailbox that it had leased, and we undid the change. A fix would have to tell each node of the loss as it happens, so that the node knows which of its descriptors are older.
- **If the holder was lost together with the primary**, its files are known only by their last writer. So any change that comes before the first `fsync` still ends the report.
- **The filters of absent nodes are not in the stream.** A node that has been away since before a handover is not told of a later loss, once another node has been.

## Test

`a_lost_leased_write_is_reported_after_another_node_has_changed_its_file` and `a_lost_leased_write_is_reported_to_a_node_that_was_away` in the engine's `directed/fences.rs` were the expected failures.

## Cost

On a node that may have had the file open, the first `fsync` of it fails even long afterwards and through a new descriptor, unless that node has changed the file first. Another node's change used to prevent that. A primary keeps a filter of up to 4 KiB for each node
whose session has ended, and rewrites its entry of lost leases when a node first changes such a file.

## Attack

An independent review killed one of four real nodes with leased writes, after which a second node changed the files. Older descriptors on the primary's node, and on a node that had been cut off, each got one `EIO`. Before the fix they got none.
A read or a shared `flock` did not end the report. A `chmod` on the descriptor's own node did, which is the first case of what remains.

A new descriptor got no error if its node had first written, appended, truncated, allocated, renamed, or changed the mode or times. On the primary's node, one that had changed nothing got one needless `EIO`, although that node had closed the file before the lease was given.
That is the cost above. It also got the error after an exclusive `flock`, since no lock brings a write lease on that node. The loss of a holder together with the primary was not tried.
