//! Takes the operator's orders: handovers, replacements, removals and accepted losses.

use emberfs_types::{Instant, Journal, NodeId, Placement, Position, VolumeId};

use super::Replicator;
use crate::Refusal;
use crate::commit::primary::Leading;
use crate::commit::ship::Peer;
use crate::copy::VolumeCopy;
use crate::election::handover::is_fit;
use crate::message::{Body, Condition};
use crate::term::Role;

impl<J: Journal> Replicator<J> {
    /// Takes the operator's order to remove a volume. Any copy here is erased, and tells the other
    /// copies and the map. Returns whether a restart can no longer undo that.
    pub fn remove_volume(&mut self, now: Instant, volume: VolumeId) -> bool {
        self.cx.set_time(now);
        if self.has_on_disk(volume) {
            let metadata = self.journaled.get(&volume).and_then(|it| it.metadata.as_ref());
            let unknown = Placement { volume, ..Placement::default() };
            self.add_copy(metadata.map_or(unknown, |it| it.placement.clone()));
        }
        !self.is_absent
            && self.copies.mark_dirty(volume).is_none_or(|copy| {
                copy.remove(&mut self.cx);
                copy.log.is_metadata_flushed()
            })
    }

    /// Whether what this node holds under that number is known not to be the volume with this nonce.
    pub fn holds_another(&self, volume: VolumeId, nonce: u64) -> bool {
        if let Some(copy) = self.copies.all.get(&volume) {
            return !copy.members.current().is_removed() && copy.entry().nonce != Some(nonce);
        }
        let metadata = self.journaled.get(&volume).and_then(|it| it.metadata.as_ref());
        metadata.is_some_and(|it| it.placement.nonce != Some(nonce))
    }

    /// Begins to hand the volume to `to`. No file lease may be outstanding from now until the
    /// handover ends (R8): with [`Deposed`](crate::Notice::Deposed), or, if `to` does not catch up
    /// within a few seconds, with [`Self::is_handing_over`] turning false.
    ///
    /// If `to` holds no copy it first gets one, in place of the replica that would be missed least.
    /// That takes as long as the volume takes to copy.
    pub fn hand_over(&mut self, now: Instant, volume: VolumeId, to: NodeId) -> Result<(), Refusal> {
        self.cx.set_time(now);
        let copy = self.copies.mark_dirty(volume).filter(|copy| copy.serving().is_some());
        copy.ok_or(Refusal::NotPrimary)?.begin_handover(&mut self.cx, to)
    }

    /// Notes that this node is about to stop, and tells its peers. Returns the best successor for each volume that
    /// it leads, and that has a replica in sync. Failing that, it takes one that only lacks room, or is only slow.
    pub fn begin_stopping(&mut self, now: Instant) -> Vec<(VolumeId, NodeId)> {
        self.cx.set_time(now);
        self.cx.is_stopping = true;
        self.cx.send_to_all(&Body::Stopping);
        let successor = |copy: &VolumeCopy| {
            let Role::Leading(leading) = copy.term.role() else { return None };
            let keeps_up =
                |it: &Peer| it.is_in_sync(&self.cx) || leading.only_lacks_room(&self.cx, it);
            let is_only_slow = |it: &Peer| {
                is_fit(&self.cx, it, Condition::Bare)
                    && it.is_close(&copy.log)
                    && !leading.is_learner(it.node)
                    && !leading.is_suspended(&self.cx, it)
            };
            let fit = leading.peers.iter().filter(|it| {
                it.is_trusted
                    && !leading.is_thin(it.node)
                    && !self.cx.is_leaving(it.node)
                    && (keeps_up(it) || is_only_slow(it))
                    && Some(it.node) != leading.consultant()
            });
            let best = fit.max_by_key(|it| {
                (
                    it.is_in_sync(&self.cx),
                    it.condition != Some(Condition::Bare),
                    keeps_up(it),
                    !leading.is_learner(it.node),
                    it.condition,
                    !leading.is_shunned(&self.cx, it),
                    it.flushed,
                )
            })?;
            Some((copy.volume, best.node))
        };
        self.copies.all.values().filter_map(successor).collect()
    }

    /// Says whether replies wait for more than their commit. A handover gives those a moment to leave, or
    /// changes that are already committed would wait for the successor, and could time out.
    pub fn set_owes_replies(&mut self, volume: VolumeId, owes_replies: bool) {
        if let Some(leading) = self.copies.mark_dirty(volume).and_then(|it| it.term.leading_mut()) {
            leading.owes_replies = owes_replies;
        }
    }

    /// Whether a handover has been begun, and has neither happened nor been abandoned.
    pub fn is_handing_over(&self, volume: VolumeId) -> bool {
        let serving = self.copies.all.get(&volume).and_then(VolumeCopy::serving);
        serving.is_some_and(Leading::is_handing_over)
    }

    /// Starts to give `joining` a copy of the volume in place of the replica `leaving`, which may
    /// be dead. The replacement has succeeded when the map shows it, and is abandoned if `joining`
    /// becomes unreachable.
    pub fn replace_copy(
        &mut self,
        now: Instant,
        volume: VolumeId,
        leaving: NodeId,
        joining: NodeId,
    ) -> Result<(), Refusal> {
        self.cx.set_time(now);
        let copy = self.copies.mark_dirty(volume).filter(|copy| copy.serving().is_some());
        copy.ok_or(Refusal::NotPrimary)?.begin_replacement(
            &mut self.cx,
            leaving,
            joining,
            false,
            None,
        )
    }

    /// As [`Self::replace_copy`], but `joining` gets a thin copy, and `leaving` keeps its own. If `leaving` is
    /// thin, its owner stays the same. `neighbour` is the member that may fail together with `joining`.
    ///
    /// The owner gets its seat back, or another node gets it for good, by [`Self::replace_copy`].
    pub fn lend_seat(
        &mut self,
        now: Instant,
        volume: VolumeId,
        leaving: NodeId,
        joining: NodeId,
        neighbour: Option<NodeId>,
    ) -> Result<(), Refusal> {
        self.cx.set_time(now);
        let copy = self.copies.mark_dirty(volume).filter(|copy| copy.serving().is_some());
        copy.ok_or(Refusal::NotPrimary)?.lend_seat(&mut self.cx, leaving, joining, neighbour)
    }

    /// Has the volume's thin copy, if it has one, become a full one. The order must be repeated until that has happened.
    /// Before version 6 the copy confirms no write meanwhile.
    pub fn fill_in(&mut self, now: Instant, volume: VolumeId) -> Result<(), Refusal> {
        self.cx.set_time(now);
        let copy = self.copies.mark_dirty(volume).filter(|copy| copy.serving().is_some());
        copy.ok_or(Refusal::NotPrimary)?.fill_in(&mut self.cx)
    }

    /// Abandons [`Self::replace_copy`], unless `joining` counts toward a quorum already.
    pub fn cancel_replacement(&mut self, volume: VolumeId, joining: NodeId) {
        let leading = self.copies.mark_dirty(volume).and_then(|copy| copy.term.leading_mut());
        if let Some(leading) = leading.filter(|it| it.is_learner(joining) && !it.is_handing_over())
        {
            tracing::info!(
                volume = volume.0,
                "membership: unchanged, as the new copy is no longer wanted"
            );
            leading.drop_learner();
        }
    }

    /// Notes the operator's statement that `node` will never return, so that an election may
    /// proceed without it (R13). Telling one surviving copy is enough. The statement is void if the
    /// node is heard from, or if another copy restarts.
    pub fn give_up_on(&mut self, now: Instant, node: NodeId) {
        self.give_up_as_of(now, node, now);
    }

    /// As [`Self::give_up_on`], for a statement that is known to have stood at the time `said`.
    pub fn give_up_as_of(&mut self, now: Instant, node: NodeId, said: Instant) {
        self.cx.set_time(now);
        if self.cx.links.get(&node).is_some_and(|link| !link.is_heard(now)) {
            self.cx.give_ups.note(node, said);
            self.advance_all();
        }
    }

    /// Names the nodes that the map has as given up, which may include this one. A recovery does not wait
    /// for their copies, so those must confirm nothing (R13). The nodes are still served as clients.
    pub fn set_barred(&mut self, mut nodes: Vec<NodeId>) {
        nodes.sort_unstable();
        self.cx.barred = nodes;
    }

    /// The operator lets a volume go on without any write after `best` (R17). Returns false, and
    /// does nothing, unless that is the [`Loss`](crate::Loss) which the volume now waits for.
    pub fn accept_loss(&mut self, now: Instant, volume: VolumeId, best: Position) -> bool {
        self.cx.set_time(now);
        let Some(copy) = self.copies.mark_dirty(volume) else { return false };
        let is_expected = copy.loss(&self.cx).is_some_and(|loss| loss.best == best);
        if is_expected {
            copy.takeover.accepted_loss = Some(best);
            // A primary that has lost both its replicas needs a new epoch to reseat the owner.
            if matches!(copy.term.role(), Role::Leading(_)) {
                copy.step_down(&mut self.cx);
            }
        }
        is_expected
    }

    /// The operator lets this node's copy import damage over data that may be current (R18). Returns
    /// false, and does nothing, unless the copy is withholding such an import.
    pub fn accept_import(&mut self, volume: VolumeId) -> bool {
        self.copies.mark_dirty(volume).is_some_and(crate::copy::VolumeCopy::accept_import)
    }
}
