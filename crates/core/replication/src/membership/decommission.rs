//! Freeing the space of a copy that has left.
//!
//! That the map no longer names this node is not enough, since the map may have been restored from
//! a backup. The node asks the primary, which dismisses it only while it holds the lease and three
//! sound copies have all that this one has. A primary that is *behind* it, or whose epoch began
//! before the end of what it has committed, is proof that something has been forgotten, and the
//! copy is then kept. Only the operator's removal of the whole volume needs nobody's word.
//!
//! From the first step the copy is marked incomplete (R14). So it is never read,
//! and the node can be asked back at any moment.

use std::time::Duration;

use emberfs_types::{Index, InodeId, Instant, Integrity, NodeId, Position, StoreJob, StoredCopy};

use crate::commit::primary::Leading;
use crate::context::Cx;
use crate::copy::VolumeCopy;
use crate::digest::Area;
use crate::election::handover::is_fit;
use crate::message::{Condition, DecommissionReply, DecommissionRequest, RecoveryState, Topic};
use crate::repair::Repairs;
use crate::resync::import::Imports;

const ASK_EVERY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Erasure {
    /// The copy is wanted.
    #[default]
    None,
    /// It has been unwanted ever since it drew this number, so an answer that repeats it is current.
    Asking {
        serial: u64,
        again: Instant,
    },
    Dismissed,
    Erasing,
    /// Erased, or to be kept.
    Ended,
}

impl VolumeCopy {
    /// Takes the erasure of a copy that has left a step further. Returns when to do so again.
    pub fn erase(&mut self, cx: &mut Cx<'_>) -> Instant {
        if !self.has_read_map || !self.has_left(cx) {
            self.erasure = Erasure::None;
            return Instant::NEVER;
        } else if self.is_area_busy() || self.area.staged.is_some() {
            return Instant::NEVER;
        }
        let holds = self.committed.max(self.area.incomplete.unwrap_or_default());
        let is_removed = self.membership.is_removed();
        self.erasure = match self.erasure {
            Erasure::None if holds.max(self.log.last().index) == Index(0) => Erasure::Ended,
            Erasure::None | Erasure::Asking { .. } if is_removed => self.begin_erasing(cx, holds),
            _ if self.has_diverged() => Erasure::None,
            Erasure::Dismissed => self.begin_erasing(cx, holds),
            Erasure::None => Erasure::Asking { serial: cx.serial(), again: cx.now + ASK_EVERY },
            Erasure::Asking { serial, again } if again <= cx.now => {
                // The map tells only the copies of a new primary.
                self.map.read_by(cx.now);
                cx.links.entry(self.placement.primary).or_default();
                let request =
                    DecommissionRequest { serial, holds, committed: self.committed_position() };
                cx.send(self.placement.primary, self.volume, Topic::DecommissionRequest(request));
                Erasure::Asking { serial, again: cx.now + ASK_EVERY }
            }
            waiting => waiting,
        };
        if let Erasure::Asking { again, .. } = self.erasure { again } else { Instant::NEVER }
    }

    /// Whether heartbeats must pass, so that this copy can ask that node.
    pub fn is_asking(&self, node: NodeId) -> bool {
        matches!(self.erasure, Erasure::Asking { .. }) && node == self.placement.primary
    }

    pub fn handle_decommission_request(
        &self,
        cx: &mut Cx<'_>,
        from: NodeId,
        request: DecommissionRequest,
    ) {
        let is_sure =
            |leading: &&Leading| leading.lease(cx.now) > cx.now && leading.peer(from).is_none();
        let Some(leading) = self.serving().filter(is_sure) else { return };
        let mut replicas = leading.peers.iter();
        let Position { epoch, index } = request.committed;
        let is_fork = (epoch < self.epoch && index >= leading.opening)
            || self.is_abandoned(request.committed);
        let reply = if is_fork || self.committed < request.holds {
            DecommissionReply::Keep
        } else if self.condition() == Condition::Sound
            && replicas.all(|it| is_fit(cx, it, Condition::Sound) && it.flushed >= request.holds)
        {
            DecommissionReply::Erase
        } else {
            return;
        };
        cx.send(from, self.volume, Topic::DecommissionReply(request.serial, reply));
    }

    pub fn handle_decommission_reply(&mut self, asked: u64, reply: DecommissionReply) {
        if matches!(self.erasure, Erasure::Asking { serial, .. } if serial == asked) {
            self.erasure = match reply {
                DecommissionReply::Erase => Erasure::Dismissed,
                DecommissionReply::Keep => Erasure::Ended,
            };
        }
    }

    fn begin_erasing(&mut self, cx: &mut Cx<'_>, holds: Index) -> Erasure {
        self.log.clear();
        self.set_integrity(Integrity::default());
        self.forget_history(cx, Index(0), 0);
        self.area = Area::new(StoredCopy { incomplete: Some(holds), ..StoredCopy::default() });
        (self.committed, self.everywhere) = (Index(0), Index(0));
        (self.recovery, self.imports) = (RecoveryState::Recovering, Imports::default());
        self.repairs = Repairs::default();
        cx.store(StoreJob::Erase(self.volume, holds, InodeId(0)));
        Erasure::Erasing
    }

    /// One step at a time, so that other volumes are digested in between.
    pub fn handle_erased(&mut self, cx: &mut Cx<'_>, next: Option<InodeId>) {
        if self.erasure == Erasure::Erasing && self.has_left(cx) {
            match next.zip(self.area.incomplete) {
                Some((next, holds)) => cx.store(StoreJob::Erase(self.volume, holds, next)),
                None => self.erasure = Erasure::Ended,
            }
        }
    }
}
