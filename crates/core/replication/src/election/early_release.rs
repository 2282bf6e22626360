//! A daemon that restarts releases the volume leases of the daemon before it, so that the replicas need not wait
//! for them to expire.
//!
//! Only a daemon with a restart proof does so. Its supervisor has reaped the last daemon, which therefore serves
//! nothing. But the file leases and callbacks that it granted last until its lease would have ended. So:
//!
//! - The successor is told that time, and serves earlier only once every node that may hold one has followed it.
//! - A copy whose promise was released says so in its votes. When it forgets the release, because an election
//!   has ended, the promise binds it again.
//! - The release ends only promises that are known to have been made to that daemon. The new daemon waits out
//!   its own, since its disk need not show a successor to which the last one had made a promise.

use std::time::Duration;

use emberfs_types::{Epoch, Instant, LEASE_TERM, NodeId};

use super::heartbeat::Promise;
use crate::context::Cx;
use crate::copy::VolumeCopy;
use crate::message::{Release, Topic};

/// How often the release is repeated at first.
const RESEND: Duration = Duration::from_millis(10);

/// A release counts only this soon after the last heartbeat. The successor may wait the longest term from the release
/// for a node that is down, and calls must outlast that wait (R11).
const WORTHWHILE: Duration = LEASE_TERM.checked_div(3).unwrap();

/// The successor that an early release names. No node has this id.
const NOBODY: NodeId = NodeId(0);

impl Release {
    pub fn is_early(self) -> bool {
        self.successor == NOBODY
    }
}

#[derive(Default)]
pub(crate) struct EarlyRelease {
    /// The epoch that the last daemon may have led, and a time by which it had ended.
    own: Option<(Epoch, Instant)>,
    announce_at: Instant,
    /// The last epoch whose lease is known to have been released early, and by when that would have ended.
    heard: (Epoch, Instant),
}

impl EarlyRelease {
    /// This daemon can never lead the epoch that was `sealed` at its start, so a late release does no harm.
    pub fn new(has_proof: bool, sealed: Epoch, started: Instant) -> Self {
        Self { own: has_proof.then_some((sealed, started)), ..Self::default() }
    }

    /// Until when other nodes may rely on a lease that has been released early.
    pub const fn old_lease(&self) -> Instant {
        self.heard.1
    }
}

impl VolumeCopy {
    /// Tells the replicas that their primary is gone, until they claim an epoch. Returns when to call it again.
    pub fn release_early(&mut self, cx: &mut Cx<'_>) -> Instant {
        let Some((epoch, started)) = self.early_release.own else { return Instant::NEVER };
        if epoch < self.term.epoch() || cx.now - started >= WORTHWHILE {
            self.early_release.own = None;
            return Instant::NEVER;
        }
        if self.map.entry().primary != cx.config.node {
            return Instant::NEVER;
        }
        if cx.now >= self.early_release.announce_at {
            self.early_release.announce_at = cx.now + RESEND.max((cx.now - started) / 10);
            for node in self.others(cx.config.node) {
                cx.send(node, self.volume, Topic::Restarted(epoch));
            }
        }
        self.early_release.announce_at
    }

    /// Takes a node's word that whichever daemon it had in `epoch` has ended.
    pub fn handle_restarted(&mut self, cx: &mut Cx<'_>, node: NodeId, epoch: Epoch) {
        let is_prompt = cx.now + self.promise.term().duration() < self.promise.until() + WORTHWHILE;
        if is_prompt && self.last_primary == Some((epoch, node)) {
            self.learn_release(cx, Release { epoch, successor: NOBODY, planned: false });
        }
    }

    /// Notes an early release. Returns whether it ends this copy's promise.
    pub fn note_early_release(&mut self, now: Instant, epoch: Epoch) -> bool {
        if epoch > self.early_release.heard.0 {
            self.early_release.heard = (epoch, now + LEASE_TERM);
        }
        self.last_primary.is_some_and(|(followed, _)| followed == epoch)
    }

    /// Binds this copy for the rest of a released lease, since its votes will no longer tell of the release.
    pub fn resume_promise(&mut self, now: Instant) {
        let until = self.early_release.old_lease();
        if until > self.promise.until().max(now) {
            self.promise = Promise::new(self.term.epoch(), until);
        }
    }
}
