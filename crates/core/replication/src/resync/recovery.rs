//! Decides when a primary may count a restarted replica toward a quorum again (R13).
//!
//! A restarted replica may have voted in a later epoch and then lost the disk that recorded the
//! vote. It reads the map to find out, but the map may have been restored from a backup. A deposed
//! primary and that replica could then form a quorum. So the replica's promises and
//! acknowledgements count only after the primary *admits* it. The primary does so once it knows
//! that it had no successor at the time when it first heard from the new incarnation. It knows that
//! in any of three cases:
//!
//! - The replica's previous incarnation was still bound by a lease promise at that time.
//! - Enough other copies have renewed the lease since then, or all the copies have.
//! - The primary has read the map continuously since one of the above, with no gap long enough for
//!   a restore. Only this case depends on time. It lets one returning replica restore the quorum.
//!
//! None of that is needed if only the daemon has restarted, and it can prove that the disk has not
//! gone back. The copy then counts as it did before, like one whose node was paused.

use std::time::Duration;

use emberfs_types::{CaughtUp, Instant, NodeId};

use crate::commit::primary::Leading;
use crate::context::Cx;
use crate::copy::VolumeCopy;
use crate::message::RecoveryState;

/// Restoring the map makes it unavailable for longer than this.
const RESTORE_MIN: Duration = Duration::from_secs(2);

/// How often a primary with too few promises reads the map, and how often it does while a replica
/// waits to be admitted.
const MAP_INTERVAL: Duration = Duration::from_millis(400);
const URGENT_MAP_INTERVAL: Duration = Duration::from_millis(10);

/// The primary's evidence that no successor has been elected.
#[derive(Clone, Copy)]
pub(crate) struct LeadershipCheck {
    /// The primary certainly had no successor at this time.
    sure: Instant,
    /// When the primary last had such evidence, if only from the map.
    heard: Instant,
}

impl LeadershipCheck {
    pub fn new(sure: Instant) -> Self {
        Self { sure, heard: sure }
    }

    /// Notes a read of the map that shows no later epoch. The result may be as old as the previous
    /// read.
    pub fn handle_read(&mut self, now: Instant) {
        if now - self.heard <= RESTORE_MIN {
            *self = Self { sure: self.heard, heard: now };
        }
    }
}

impl Leading {
    /// Whether some replica has yet to be admitted.
    pub fn has_unadmitted_replicas(&self) -> bool {
        self.peers.iter().any(|peer| !peer.is_admitted)
    }

    /// The latest time at which enough copies, not counting `outsider`, still followed this
    /// primary.
    fn followed_since(&self, cx: &Cx<'_>, outsider: Option<NodeId>) -> Instant {
        let peers = self.peers.iter().filter(|peer| Some(peer.node) != outsider);
        let nodes = || self.peers.iter().map(|peer| peer.node);
        let expected = peers.filter(|peer| !cx.is_given_up(peer.node, nodes()));
        let by_all = expected.map(|peer| peer.consented).min().unwrap_or(cx.now);
        let by_enough = self
            .reached_without(outsider, cx.now, |peer| peer.is_admitted.then_some(peer.consented));
        by_all.max(by_enough)
    }
}

impl VolumeCopy {
    /// Lets a new copy count at once if it had caught up under the last daemon, and both its journal
    /// and its shared area have all that they had then.
    pub fn resume_if_intact(&mut self) {
        let is_intact = self.noted.is_some_and(|it| self.area.digested >= it.durable)
            && self.area.incomplete.is_none()
            && !self.has_lost_store
            && self.high_water_mark() == Some(self.log.last())
            && !self.has_diverged();
        if is_intact {
            self.recovery = RecoveryState::CaughtUp;
            self.map.skip_first_read();
        }
    }

    /// Keeps what [`Self::resume_if_intact`] needs.
    pub fn note_caught_up(&mut self, cx: &mut Cx<'_>) {
        let durable = self.area.durable.min(self.area.digested);
        let counts = self.recovery == RecoveryState::CaughtUp;
        let caught_up = counts.then_some(CaughtUp { epoch: self.term.epoch(), durable });
        if std::mem::replace(&mut self.noted, caught_up) != caught_up {
            cx.journal.note_caught_up(self.volume, caught_up);
        }
    }

    /// Admits every restarted replica for which that is now safe. Returns when to call it again.
    pub fn admit_restarted_replicas(&mut self, cx: &mut Cx<'_>) -> Instant {
        let Some(leading) = self.term.leading_mut() else { return Instant::NEVER };
        let due = leading.leadership.heard + MAP_INTERVAL;
        if cx.now < due && !leading.has_unadmitted_replicas() {
            return due;
        }
        let followed = leading.least_over_sets(|outsider| leading.followed_since(cx, outsider));
        let leadership = &mut leading.leadership;
        (leadership.sure, leadership.heard) =
            (leadership.sure.max(followed), leadership.heard.max(followed));
        let mut pause = MAP_INTERVAL;
        for peer in leading.peers.iter_mut().filter(|peer| !peer.is_admitted) {
            let link = cx.links.get(&peer.node).filter(|link| link.incarnation.is_some());
            match link {
                Some(link) if link.met <= leadership.sure.max(peer.promised) => peer.admit(cx.now),
                Some(_) => pause = URGENT_MAP_INTERVAL,
                None => {}
            }
        }
        let due = leadership.heard + pause;
        if cx.now < due {
            return due;
        } else if cx.now - leadership.heard <= RESTORE_MIN {
            self.map.read_by(cx.now.max(self.map.answered() + pause));
        }
        cx.now + MAP_INTERVAL
    }
}
