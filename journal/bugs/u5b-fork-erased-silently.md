# U5. A fork's confirmed writes were erased without a report

Found while attacking the first fix of U5.

## How it showed

A second review found it while attacking [the first fix of U5](u5-etcd-from-disk-copy.md). A volume had forked while its true copies were down. When those returned, the fork's copies were former members,
and the true primary let them erase themselves. A node that was a member in both histories followed the true primary on top of the fork's state.

## Cause

The two histories use the same numbers for their epochs, so a position of the fork looked like an old position of the true history.

## Fix

Each primary draws a random id for its epoch. Every copy keeps the ids of the last 64 epochs in its metadata, and gets them from the primary ahead of the records (`membership/lineage.rs`).
A copy belongs to a fork if the primary's history skips the latest epoch in which that copy saw a commit, or has another id for it. A member checks that before it takes a record. A former member sends the id when it asks
whether it may erase its copy. A forked copy is not used and not erased. Its node logs an error, and `status` shows it as degraded and points to [the runbook](../../docs/runbook.md#a-volume-has-forked).

A first version took any epoch that the primary had no id for as proof of a fork. The storms refuted that in about one seed in 600, since a primary can have records whose ids it never got, or has lost.
So each id now names the epoch before it, and only an unbroken chain counts.

The fork's writes are not merged back. A fork goes unnoticed if its epochs are older than all that the primary remembers, or began at protocol version 1. Elections do not compare the ids, so a member whose fork
has reached a later epoch than the true history can still win one. Any true copy that then follows it finds itself forked, and is kept.
Two expected failures show these gaps. In `known_bug_a_fork_that_began_before…`, the former members erase a fork of version 1. In `known_bug_a_fork_that_has_reached_a_later_epoch…`, no election is needed.
The fork's membership has the later epoch, so the true copies adopt it from one member and take themselves to have left. The volume waits until the fork's other copies return, and then serves the fork. The true copies are kept and reported.

## Test

`a_fork_that_began_while_the_true_copies_were_down_is_kept_and_reported`, which was an expected failure, and `a_member_that_has_taken_part_in_a_fork_keeps_it…`, in the replication tests.
The random storms demand that every copy mends, so they would show a copy that is wrongly taken for a fork.

## Cost

Version 2 has two more messages and one more reply. A copy's metadata grows by up to about 500 bytes, and so does each append that carries the membership. `status` has a new field, `forks`.
A volume with a forked member has two copies until the operator drains that node.

## Attack

A review made a fork on five real nodes. The member and both former members kept and reported it, also after a restart, and every mount showed the true history.

**The review found that the verdict did not last.** It was worked out afresh from the last 64 epochs, and was not stored. After 70 handovers, the forked member followed the true primary on top of the fork's state, without any restart.
`status` said that the cluster was healthy, `fsck` said that the copies differed, and the volume listed files of both histories once that node led it. The former members erased the fork at their next start. That showed in three runs of three, and not after 20 handovers.

There was no false alarm in an upgrade from 0.2 with `finalize` amid faults, in a second run of the audit with takeovers and losses of power, or in three runs of 90 epochs in which a copy was away for over 64.

## Repair: a reported fork was forgotten

The comparison of the ids now has a third answer, "unknown", which changes nothing, and the copy persists a mark in its metadata. The mark goes only when an unbroken chain includes the copy's epoch, when the copy itself comes to serve,
or when the volume is removed. After a restart, a marked member may vote until it hears from a primary, as it could before. Otherwise a fork that had won one election would shut the true copies out for good.
The mark takes one byte, and only on a forked copy.

`a_fork_that_has_been_reported_is_not_forgotten_after_many_epochs` fails without the repair, and the review's script now passes on real nodes. `true_copies_that_have_the_mark_of_a_fork…` shows that a wrong mark goes.

## Attack on the repair

A second review attacked the repair on five real nodes, after 70 handovers, and could not make the fork serve or be erased. Each of these ran once or twice:

- Every node was killed, and the primary came back last. The volume waited for it, and then all three nodes reported their fork.
- One true copy was emptied and the other was down, and the forked member was restarted. The volume waited, also after `give-up`, and had every true file when the other copy returned.

Until it hears from a primary, a restarted member does not report its mark. So in the second case `accept-loss` offered to restart from that copy, with its usual warning, and did not say that the copy is a fork.

## The two gaps that remain

Neither was mended, for these reasons.

- **A fork in a later epoch.** Each history is consistent, has confirmed writes and has a quorum that believes it. The map went back, so nothing that the copies or the map hold says which came first. Any rule chooses one and
  sets the other aside, as the present one does, and no write is erased.
- **A fork of version 1.** Its epochs have no ids, and its positions are those of the true history. A former member could keep its copy whenever it has no id to show. But then every node that was away during `finalize` would
  report a fork for each volume that had moved meanwhile, and would never free that space.

## A failed attempt: stop for the operator

We made a primary step down and mark its own copy as soon as a former member shows a history that conflicts with its own. That failed in two ways.

- The expected failure still failed. Besides, the true copies show their history only to a primary that is serving, so the fork has answered calls before it can be stopped.
- The rule cannot tell which side it is on, so it also stopped the true history whenever a fork's copy returned. `a_fork_that_began_while_the_true_copies_were_down_is_kept_and_reported` and `a_fork_that_has_been_reported_is_not_forgotten…` failed.

To stop in time, a primary would have to hear from every node that has ever held the volume before it serves. The fork's members do not know those nodes, since they have gone back to before the move. The change was undone.
