# C1. While one server is dead, a restart of a second stops the volume

Found by the review of 3d6dfa5, in its part on replication.

## How it showed

Node 3 died. Ten seconds later the primary's daemon crashed, and restarted with its own disk. The volume gave `EIO` until an operator ran `give-up`.

## Cause

A starting daemon could not tell its disk from an older image of it, so it did not count until all three copies had been heard (R13).

## Fix

The supervisor holds a *restart proof* for its daemons. Before a flush is reported, the daemon stores in it the journal's id, the id of this opening of
the journal, and the flushed address. For each copy that has caught up, it stores the epoch and how far the shared area is durable. The next daemon
counts a copy at once if its journal is the same and is whole up to that address, and its shared area reaches that far. The copy is then like one
that was paused, except that it waits a lease term before it votes.

| what has happened | what the daemon finds |
| --- | --- |
| The journal is an older image, or its last flush is damaged. | Another opening's id, or a shorter chain. The proof is emptied. |
| Only the shared area is older. | It ends before the stored position. That copy does not count. |
| Unflushed pages are lost, as in a test's power cut. | All that was flushed, which is all that was promised. |
| A flush has failed. | No proof: the daemon withdrew it. |
| The copy had not caught up, or had been erased. | No entry for it. |
| A daemon of 0.2 has run in between. | No entries, since none are made at version 1. |

We first meant to keep the proof in the runtime directory. But a file there can be put back together with the disk. It also outlasts the node, which may
then run from a copy of its directories and return to the originals. So the proof is a memfd, which has no name and ends with the supervisor. No other user can reach it.

### What remains: a machine that reboots, or loses its disk

Such a node can prove nothing, so its volumes still wait for the third copy or for the operator. The same holds for K36, and for what is left of [U8](u8-primary-dies-after-create.md).

We built a fix, and took it out again. The primary stopped counting a replica that had been away for half a second, and told the other. That one could then win with any
second vote. The primary ended this *exclusion* by telling that replica, or else by writing to the map. A copy that was still catching up also voted for any log that reached
the point of its admission. The model, which has an honest map, found no flaw, and the review's two guarding tests passed. But this history lost confirmed writes:

1. `C` is away, and the primary `A` tells `B` so.
2. `C` returns, and `B` is cut off for a second. `A` writes the end of the exclusion to the map, and commits with `C`.
3. `C` dies. `A`'s disk is put back from an image, and etcd goes back without a trace, within 2 s of `B`'s last read.
4. `B` wins with `A`'s vote, and overwrites what `A` and `C` had committed. Release 0.2 waits for `C`, and loses nothing.

No better rule for `B` exists. It sees the same messages, disks and map as when `C` stays away and `A` merely reboots. Only forbidding step 2 would tell the two apart, and
that stops the volume whenever one replica dies before an absent one is back, which 0.2 survives. So a fix must trust that etcd does not go back, and we do not trade safety for availability.
The vote of a copy that is catching up was taken out with it, because an admission can rest on the same 2 s. We did not try to keep that rule for the admissions that do not.

## Test

`scenarios::restarts` and `random_faults_lose_nothing_when_daemons_restart_with_their_proofs` in the replication tests,
`a_restart_is_proved_only_with_the_journal_that_the_last_daemon_left` in the journal's, and
`a_daemon_that_restarts_beside_a_dead_node_counts_unless_its_disk_has_gone_back` on real nodes. The model checks the rule, and the simulator runs the real proof. The review's case C1 passes.

`scenarios::outages` has the expected failures for what remains, and the review's two guarding tests. The history above is
`a_replica_does_not_go_on_alone_because_the_other_was_absent_when_it_last_heard`, which lost a committed record with the exclusion.

## Cost

One checksum of 24 bytes for each flush, and 1 MiB of memory. It needs version 2 and a new supervisor.

## Attack

A second review ran the history above against the exclusion, lost a record, and took the exclusion out.

The proof held. On real nodes, one replica was down while mail was fsynced, and then the primary went down too. The other replica's daemon then started with an older data directory,
journal or shared area, without its journal or its shared area, with a damaged record, or with a damaged index. Its directory and its journal were also replaced while it was paused.
In all 17 runs the volume either waited or served the mail. The random tests passed 2,700 fresh seeds, and 1,500 more with extra daemon restarts and cuts from the map.

No test failed when the check of the shared area was taken out, so `a_shared_area_that_has_lost_what_bypassed_the_journal_voids_the_proof` was added, which does.
A failed flush, an unreadable page and a rollback to 0.2 were only read.
