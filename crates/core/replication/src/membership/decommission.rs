//! Erases the copy on a node that is no longer a member.
//!
//! The map may have been restored from a backup, so it is not enough that the map no longer names
//! this node. The node asks the primary. The primary agrees only while it holds the lease and three
//! sound copies have everything that this copy has. If the primary is behind this copy, or its
//! epoch began before this copy's last committed record, then committed data has been lost
//! elsewhere, and this copy is kept. So is one that belongs to a fork (see [`super::lineage`]). Only
//! the operator's order to remove the volume erases a copy without asking.
//!
//! A copy that has lost its shared area cannot tell which of its records were committed, so it presents
//! them all. The primary overlooks those that it lacks only if its own election proves that they never were.
//!
//! The first step marks the copy incomplete (R14). It is therefore never read, and the node can
//! rejoin at any moment.

use std::collections::BTreeSet;
use std::time::Duration;

use emberfs_types::{
    EpochId, Index, InodeId, Instant, Integrity, NodeId, Position, StoreJob, StoredCopy,
};

use crate::commit::primary::Leading;
use crate::context::Cx;
use crate::copy::VolumeCopy;
use crate::digest::Area;
use crate::election::handover::is_fit;
use crate::membership::lineage::excludes;
use crate::message::{
    Condition, DecommissionReply, DecommissionRequest, FormerLog, RecoveryState, Topic,
};
use crate::repair::Repairs;
use crate::resync::import::Imports;

const ASK_EVERY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Erasure {
    /// The copy is in use.
    #[default]
    None,
    /// The copy has been unused ever since it chose this serial number, so a reply with the same
    /// number is current.
    Asking {
        serial: u64,
        again: Instant,
    },
    Permitted,
    Erasing,
    /// The copy has been erased, or was empty.
    Ended,
    /// The primary has said that the volume may lack records of this copy.
    Kept,
}

impl VolumeCopy {
    /// Advances the erasure of a copy that has left. Returns when to call it again.
    pub fn erase(&mut self, cx: &mut Cx<'_>) -> Instant {
        if !self.map.has_read() || !self.has_left(cx) {
            self.erasure = Erasure::None;
            return Instant::NEVER;
        } else if self.is_area_busy() || self.area.staged.is_some() {
            return Instant::NEVER;
        }
        self.set_forked(self.members.has_fork_mark);
        let committed = self.stranded_end().unwrap_or_else(|| self.committed_position());
        let holds = committed.index.max(self.area.incomplete.unwrap_or_default());
        let is_removed = self.members.current().is_removed();
        self.erasure = match self.erasure {
            Erasure::None if holds.max(self.log.last().index) == Index(0) => Erasure::Ended,
            Erasure::None | Erasure::Asking { .. } if is_removed => self.begin_erasing(cx, holds),
            _ if self.has_diverged() => Erasure::None,
            Erasure::Permitted => self.begin_erasing(cx, holds),
            Erasure::None => Erasure::Asking { serial: cx.serial(), again: cx.now + ASK_EVERY },
            Erasure::Asking { serial, again } if again <= cx.now => {
                // The map notifies only current members of a new primary, so read it.
                self.map.read_by(cx.now);
                cx.links.entry(self.map.entry().primary).or_default();
                let request = DecommissionRequest { serial, holds, committed };
                let topic = Topic::DecommissionRequestWithLog(request, self.former_log());
                cx.send(self.map.entry().primary, self.volume, topic);
                Erasure::Asking { serial, again: cx.now + ASK_EVERY }
            }
            waiting => waiting,
        };
        if let Erasure::Asking { again, .. } = self.erasure { again } else { Instant::NEVER }
    }

    /// A copy that has lost its shared area may have nothing but records beyond a gap. They take up
    /// journal space until it is erased, and any of them may have been committed.
    fn stranded_end(&self) -> Option<Position> {
        self.log.last_detached().filter(|_| self.log.last().index == Index(0))
    }

    fn former_log(&self) -> FormerLog {
        let beyond_gap = self.log.last_detached().max(self.integrity.damaged_through);
        let end = self.log.last().max(beyond_gap.unwrap_or_default());
        let is_last = |it: &EpochId| self.stranded_end() == Some(end) && it.epoch == end.epoch;
        let stranded = self.members.lineage.0.iter().copied().find(is_last);
        FormerLog { end, established: self.established_epoch(), stranded }
    }

    /// Whether this copy has left the volume, and is kept because no other may have some of its records.
    pub fn is_kept(&self, cx: &Cx<'_>) -> bool {
        let holds_records = self.log.last().index > Index(0);
        self.has_left(cx)
            && !self.members.current().is_removed()
            && (self.has_diverged() || (self.erasure == Erasure::Kept && holds_records))
    }

    /// Whether this copy needs heartbeats with `node` in order to send it a decommission request.
    pub fn is_asking(&self, node: NodeId) -> bool {
        matches!(self.erasure, Erasure::Asking { .. }) && node == self.map.entry().primary
    }

    pub fn handle_decommission_request(
        &mut self,
        cx: &mut Cx<'_>,
        from: NodeId,
        request: DecommissionRequest,
        log: Option<FormerLog>,
    ) {
        if self.members.current().is_removed() {
            return cx.send(from, self.volume, Topic::Membership(self.members.current().clone()));
        }
        let is_sure =
            |leading: &&Leading| leading.lease(cx.now) > cx.now && leading.peer(from).is_none();
        let Some(leading) = self.serving().filter(is_sure) else { return };
        let mut replicas = leading.peers.iter();
        let Position { epoch, index } = request.committed;
        let has_every_commit = log.and_then(|it| it.stranded).is_some_and(|it| {
            leading.succession.whole_epoch == Some(it.epoch)
                && excludes(&self.members.lineage.0, it) == Some(false)
        });
        let is_beyond = (epoch < self.term.epoch() && index >= leading.no_op)
            || self.committed.get() < request.holds;
        let may_lack = (is_beyond && !has_every_commit) || self.is_abandoned(request.committed);
        // A copy that has been away since before an accepted loss may have lost writes in its journal,
        // unless it says that its log ends within the one that was kept.
        let has_missed_loss = (self.members.accepted_losses())
            .any(|(kept, no_op)| epoch < no_op.epoch && log.is_none_or(|it| kept < it.end));
        let established = log.and_then(|it| it.established);
        let reply =
            if established.and_then(|it| excludes(&self.members.lineage.0, it)) == Some(true) {
                let volume = self.volume.0;
                tracing::error!(volume, node = %from, "a former member keeps a fork of the volume");
                DecommissionReply::Forked
            } else if may_lack || has_missed_loss {
                DecommissionReply::Keep
            } else if self.condition() == Condition::Sound
            && self.members.current().thin.is_empty()
            // Only a forged entry of the map can have left the volume with fewer copies.
            && self.others(cx.config.node).collect::<BTreeSet<_>>().len() >= 2
            && replicas.all(|it| is_fit(cx, it, Condition::Sound) && it.flushed >= request.holds)
            {
                DecommissionReply::Erase
            } else {
                return self.consult(cx, from);
            };
        cx.send(from, self.volume, Topic::DecommissionReply(request.serial, reply));
    }

    pub fn handle_decommission_reply(&mut self, asked: u64, reply: DecommissionReply) {
        if matches!(self.erasure, Erasure::Asking { serial, .. } if serial == asked) {
            self.erasure = match reply {
                DecommissionReply::Erase => Erasure::Permitted,
                DecommissionReply::Keep | DecommissionReply::Forked => Erasure::Kept,
            };
            if reply == DecommissionReply::Keep {
                let volume = self.volume.0;
                tracing::warn!(
                    volume,
                    "keeping a former copy, which may have writes that were lost"
                );
            }
            self.set_forked(reply == DecommissionReply::Forked);
        }
    }

    fn begin_erasing(&mut self, cx: &mut Cx<'_>, holds: Index) -> Erasure {
        self.committed.erase(&mut self.log);
        self.log.drop_detached();
        self.set_integrity(Integrity::default());
        self.set_forked(false);
        self.forget_history(cx, Index(0), 0);
        self.area = Area::new(StoredCopy { incomplete: Some(holds), ..StoredCopy::default() });
        self.everywhere = Index(0);
        (self.recovery, self.imports) = (RecoveryState::Recovering, Imports::default());
        self.repairs = Repairs::default();
        cx.store(StoreJob::Erase(self.volume, holds, InodeId(0)));
        Erasure::Erasing
    }

    /// Continues the erasure. It runs in steps, so that other volumes are digested in between.
    pub fn handle_erased(&mut self, cx: &mut Cx<'_>, next: Option<InodeId>) {
        if self.erasure == Erasure::Erasing && self.has_left(cx) {
            match next.zip(self.area.incomplete) {
                Some((next, holds)) => cx.store(StoreJob::Erase(self.volume, holds, next)),
                None => self.erasure = Erasure::Ended,
            }
        }
    }
}
