# E10c again. A neighbour's change, a handover or a takeover still ended the report of a lost leased write

Found while [narrowing E10c](e10c-changed-again-or-away.md).

## How it showed

A node was lost with a leased write that had returned. A process on another node had had the file open all along, and its `fsync` succeeded, in three cases:

1. Another process on its node had changed the file since.
2. Its node had been away since before a handover.
3. The primary had been lost too, and anybody had changed the file since.

## Cause

1. A node heard of a loss only when an `fsync` failed. It could not tell old descriptors from new ones, so a change had to end the report for all of them, or later deliveries would have failed.
2. The open files of a node without a session were only in the primary's memory.
3. Such a holder's files are known only by their last writer, and a change overwrote that.

## Fix

1. The primary *warns* each node that may have the file open, at once and with every renewal until the node acknowledges. The node puts its newest handle in the recovery table (`engine/src/writers/owed_errors.rs`),
   and fails one `fsync` of each process that uses a descriptor up to that one. A process or a descriptor that changes the file after the warning is spared. Until it has acknowledged, a node can neither change the file's contents nor get
   a write lease on it. So no write that follows the loss can complete before the warning, and a delivery is always spared.
2. The record that ends a session also stores that node's filter of open files. A session that began under an earlier primary and never reported counts as having every file open.
3. Before a change or a lock overwrites the last writer, the primary names the file as lost and warns of it (`name_suspect` in `engine/src/primary/lost_leases.rs`). It does so too while the holder is only silent and has been passed over,
   since the first deliveries after a takeover come before its session expires.

### What remains

A process that has itself changed the file since the loss is not told, nor is another that shares its descriptor. We built the fix without that exception too. `deliveries_that_waited_for_the_lock…` then failed: a delivery that has opened the mailbox, and
waits for the lost holder's lock, gets `EIO` for its own durable write, and would deliver its message again. It makes the same calls as a process that wants to hear of the loss, so no rule can tell one and spare the other.

A process that has already been told that its node was away in a takeover is not told of a later loss through the same descriptor, once its node has changed the file. This was found by reading.

## Test

In the engine's `directed/fences.rs`, `a_lost_leased_write_is_reported_to_a_node_that_has_changed…` and `…that_was_away_since_before_a_handover` were expected failures. `a_leased_write_that_is_lost_with_the_primary_too…` and `a_warning_of_a_lost_leased_write…` are new.
All four fail without the fix. `known_bug_a_lost_leased_write_is_reported_to_a_process…` shows what remains. The fix was not run on real nodes.

## Cost

Two messages, a metadata entry of up to about 8 KiB for each node that has lost a session, and a field in the recovery table, all in version 2. A node's first change to a file that lost its lease can wait for one round trip.

An `fsync` that follows no write of its own can fail needlessly in more cases. In the third case the warning comes with the first change, so descriptors that were opened between the loss and that change count as older. And a holder that was passed over,
200 ms after a takeover, may turn out to have lost nothing.

## Attack

An independent review ran it on real nodes, and found two bugs. Both were open when this was written.

1. **A regression: the table of lost files can fill, and then `fsync` fails again and again.** A node made 65,536 files, and was killed together with the primary. Another node removed them. After that, all ten `fsync`s of one more file, which the lost node had
   committed, gave `EIO`. Before the fix, or with 1,000 files, each node got one error. `name_suspects` names every file that an edit touches, even one that is being removed, and a full table cannot record that a node has been told.
2. **A refused write spares its process.** After a neighbour's change, a process whose write got `EDQUOT` or `ENOSPC` was not told of the loss, although it had changed nothing. `pay_owed_error` spares it before the call is made. It was not told before the fix either.

The rest held. An older descriptor got exactly one error after a neighbour's delivery or its own lock, on the mount and through the library, also when the primary was lost too. So it did after a reload and a handover, after `fchmod`,
after a second loss, and on a node that had been cut off. Twelve processes delivered to shared mailboxes through seven kills of a busy writer's node, the primary or both. None got an error, and none of 7,071 confirmed deliveries was lost or doubled.

The audit's `u-leases` passed, and so did `r-dovecot` with mdbox. `q-upgrade` from 0.2 lost nothing, and broke `available`, `deadline`, `errors`, `moved` and `torn`, as in [the fourth check](../checks/promise-check-4.md). All its breaches of `available` came before `finalize`. The machine was overloaded, and we did not trace them singly.

## Repair

Suspects now fill at most half of the table, which ends the regression. Case E10t is the review's script, and fails without this repair. It is heavy, so it runs only by its id.
The cost is that the loss goes unreported for a file that is changed after 32,768 others of the lost node, where it was 65,536.

The refused write is open, with the expected failure E10u.
