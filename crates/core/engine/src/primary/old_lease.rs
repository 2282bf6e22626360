//! Waits for the nodes that may still rely on a predecessor whose lease was released early.
//!
//! That primary's daemon is dead, but a node that has not heard so goes on using its file leases and its kernel's
//! cache. So this primary acts as if it had no lease, until every node with a session has followed it or the
//! old lease would have ended. A node drops its file leases as it follows. Its callbacks get a grace period, as
//! after a handover.

use std::collections::BTreeSet;
use std::time::Duration;

use emberfs_types::planted::{Bug, is_planted};
use emberfs_types::{Instant, NodeId};

use super::Primary;
use crate::Shared;
use crate::message::Response;

/// How often the nodes are asked to follow.
const RESEND: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct OldLease {
    until: Instant,
    awaited: BTreeSet<NodeId>,
    ask_at: Instant,
}

impl OldLease {
    pub fn is_relied_on(&self) -> bool {
        !self.awaited.is_empty()
    }
}

impl Primary {
    pub fn awaits_followers(&self) -> bool {
        self.old_lease.is_relied_on()
    }

    /// Begins the wait, once the sessions have been loaded and before any has ended.
    pub(super) fn await_followers(&mut self, until: Instant, now: Instant) {
        if now < until && !is_planted(Bug::IgnoreOldLease) {
            let awaited: BTreeSet<_> = self.sessions.keys().copied().collect();
            for &node in &awaited {
                self.callbacks.begin_grace_period(node, until);
            }
            self.old_lease = OldLease { until, awaited, ask_at: now };
        }
    }

    /// Notes that a node has made a request in this epoch.
    pub(super) fn note_follower(&mut self, node: NodeId, shared: &mut Shared) {
        if self.old_lease.awaited.remove(&node) && !self.old_lease.is_relied_on() {
            self.begin_serving(shared);
        }
    }

    pub(super) fn call_followers(&mut self, shared: &mut Shared) {
        if !self.old_lease.is_relied_on() {
            return;
        } else if shared.now >= self.old_lease.until {
            return self.begin_serving(shared);
        }
        if shared.now >= self.old_lease.ask_at {
            self.old_lease.ask_at = shared.now + RESEND;
            for &node in &self.old_lease.awaited {
                self.respond(node, Response::Follow, shared);
            }
        }
        shared.wake_at(self.old_lease.ask_at.min(self.old_lease.until));
    }

    fn begin_serving(&mut self, shared: &mut Shared) {
        (self.old_lease, self.promoted) = (OldLease::default(), shared.now);
        // This makes the routes renew at once.
        let moved = Response::Moved { primary: shared.config.node };
        self.sessions.keys().for_each(|&node| self.respond(node, moved.clone(), shared));
        shared.wake_at(shared.now);
    }
}
