//! The volume lease (R7), and the heartbeats that carry it.
//!
//! A replica that answers a heartbeat with a promise will seal no later epoch for one term from
//! when it *heard* the heartbeat. The primary counts the same term from when it *sent* it, less a
//! margin for drift, so its lease always ends first. A takeover needs the seals of a majority,
//! which must include either the primary or a replica whose promise it rests on.
//!
//! Heartbeats go between each pair of nodes that share any volume, so their number does not grow
//! with the number of volumes.

use std::time::Duration;

use emberfs_types::{Epoch, Incarnation, Instant, LEASE_TERM, NodeId};

use crate::context::Cx;
use crate::copy::{Role, VolumeCopy};
use crate::message::Health;

pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);

/// A node that has answered no heartbeat for this long is not waited for.
const SILENCE: Duration = Duration::from_millis(600);

/// A heartbeat that proves only that its sender could hear this long ago renews nothing. It may
/// have lain in a socket while this node was paused, and its sender may since have died.
const ECHO_AGE_MAX: Duration = Duration::from_secs(2);

/// What is known of another node.
#[derive(Default)]
pub(crate) struct Link {
    pub incarnation: Option<Incarnation>,
    /// When that incarnation was first heard, and when last.
    pub met: Instant,
    pub heard: Option<Instant>,
    /// When its latest heartbeat was sent, by its own clock.
    pub echo: Option<Instant>,
    /// When it last answered one of ours.
    pub answered: Option<Instant>,
    pub health: Health,
    /// Whether to send it a heartbeat now, and not wait for the next.
    pub is_urgent: bool,
}

impl Link {
    /// Whether its heartbeats arrive, even if ours do not.
    pub fn is_heard(&self, now: Instant) -> bool {
        self.heard.max(self.answered).is_some_and(|heard| now - heard < SILENCE)
    }

    pub fn is_live(&self, now: Instant) -> bool {
        self.answered.is_some_and(|answered| now - answered < SILENCE)
    }
}

/// Until `until`, this copy helps nobody succeed the primary of `epoch` or of any before it.
#[derive(Clone, Copy)]
pub(crate) struct Promise {
    pub epoch: Epoch,
    pub until: Instant,
}

impl VolumeCopy {
    /// Whether to promise `primary` another term. `echo` is when this node sent the latest
    /// heartbeat that the primary has heard.
    pub fn renew_promise(
        &mut self,
        cx: &mut Cx<'_>,
        primary: NodeId,
        epoch: Epoch,
        echo: Option<Instant>,
    ) -> bool {
        if !self.has_read_map || self.has_diverged() || !self.recognize(cx, primary, epoch) {
            return false;
        }
        let Role::Following(following) = &mut self.role else { return false };
        // A deaf primary repeats its last echo. It can commit nothing, so it must be let go.
        if echo <= following.echo || echo.is_none_or(|echo| cx.now - echo > ECHO_AGE_MAX) {
            return false;
        }
        following.echo = echo;
        if !self.takeover.cancel_pre_vote(cx.now) {
            return false;
        }
        self.promise = Promise { epoch, until: cx.now + LEASE_TERM };
        true
    }

    /// `replica` has promised in answer to the heartbeat sent at `asked`.
    pub fn handle_promise(&mut self, replica: NodeId, epoch: Epoch, asked: Instant) {
        if epoch == self.epoch
            && let Role::Leading(leading) = &mut self.role
            && let Some(peer) = leading.peer_mut(replica)
        {
            peer.handle_promise(asked);
        }
    }
}
