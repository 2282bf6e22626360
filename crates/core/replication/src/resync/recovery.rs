//! When a primary may count on a replica that has restarted (R13).
//!
//! Such a replica may have sealed a later epoch and lost the disk that said so. It reads the map to
//! find out, but the map may have been restored from a backup. A deposed primary and that replica
//! would then be a quorum. So the replica's promises and acknowledgements count only once the
//! primary *vouches* for it, knowing that it had no successor when it met this incarnation:
//!
//! - The replica's last life was still bound by its promise.
//! - Or enough other copies have promised since, or all of them have.
//! - Or the primary has been reading the map ever since one of those, with no gap in which it could
//!   have been restored. Only this rests on time, and only so that one replica's return is enough.

use std::time::Duration;

use emberfs_types::{Instant, NodeId};

use crate::commit::primary::Leading;
use crate::context::Cx;
use crate::copy::{Role, VolumeCopy};

/// Restoring the map takes it away for longer than this.
const RESTORE_MIN: Duration = Duration::from_secs(2);

/// How often a primary that gets too few promises reads the map, and how often once a replica waits.
const MAP_INTERVAL: Duration = Duration::from_millis(400);
const URGENT_MAP_INTERVAL: Duration = Duration::from_millis(10);

/// What a primary knows of its having no successor.
#[derive(Clone, Copy)]
pub(crate) struct LeadershipCheck {
    /// It had none at this time.
    sure: Instant,
    /// When it last heard so, if only from the map.
    heard: Instant,
}

impl LeadershipCheck {
    pub fn new(sure: Instant) -> Self {
        Self { sure, heard: sure }
    }

    /// The map has been read, and shows no later claim. The answer may be as old as the last one.
    pub fn handle_read(&mut self, now: Instant) {
        if now - self.heard <= RESTORE_MIN {
            *self = Self { sure: self.heard, heard: now };
        }
    }
}

impl Leading {
    /// Whether some replica has yet to be vouched for.
    pub fn has_unadmitted_replicas(&self) -> bool {
        self.peers.iter().any(|peer| !peer.is_admitted)
    }

    /// The latest time since which the copies but `outsider` have shown that they follow.
    fn followed_since(&self, cx: &Cx<'_>, outsider: Option<NodeId>) -> Instant {
        let peers = self.peers.iter().filter(|peer| Some(peer.node) != outsider);
        let expected = peers.filter(|peer| !cx.given_up.contains(&peer.node));
        let by_all = expected.map(|peer| peer.consented).min().unwrap_or(cx.now);
        let by_enough = self
            .reached_without(outsider, cx.now, |peer| peer.is_admitted.then_some(peer.consented));
        by_all.max(by_enough)
    }
}

impl VolumeCopy {
    /// Vouches for whom it now can. Returns when there is next something to do.
    pub fn admit_restarted_replicas(&mut self, cx: &mut Cx<'_>) -> Instant {
        let Role::Leading(leading) = &mut self.role else { return Instant::NEVER };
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
            self.map.read_by(cx.now.max(self.map.answered + pause));
        }
        cx.now + MAP_INTERVAL
    }
}
