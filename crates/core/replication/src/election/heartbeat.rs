//! The volume lease (R7), a leader lease that heartbeats renew.
//!
//! A replica renews the lease by replying to a heartbeat with a *promise*: it will not vote for the
//! term that the heartbeat states, counted from its arrival. The primary counts the same term from
//! when it sent the heartbeat, less a margin for clock drift, so its lease always ends first. An
//! election needs the votes of a majority, and every majority includes either the primary or a
//! replica whose promise the lease depends on.
//!
//! Each pair of nodes that share any volume exchanges one stream of heartbeats, so the number of
//! heartbeats does not grow with the number of volumes.

use std::time::Duration;

use emberfs_types::{Epoch, Incarnation, Instant, LeaseTerm, NodeId, TIMING, VolumeId};

use crate::age::witness::{JournalReport, Testimony};
use crate::commit::primary::Leading;
use crate::commit::trailing::Remoteness;
use crate::context::Cx;
use crate::copy::VolumeCopy;
use crate::election::incarnations::Incarnations;
use crate::election::short_term::Distance;
use crate::message::Health;
use crate::stragglers::Promptness;

/// A peer that has acknowledged nothing for this long is sent a probe.
const IDLE_MAX: Duration = Duration::from_millis(150);

/// A heartbeat whose echo is older than this renews nothing. It may have waited in a socket while
/// this node was paused, and its sender may have died since.
const ECHO_AGE_MAX: Duration = Duration::from_secs(2);

/// What this node knows about a peer.
#[derive(Default)]
#[expect(clippy::struct_excessive_bools, reason = "they are independent facts")]
pub(crate) struct Link {
    pub incarnation: Option<Incarnation>,
    pub history: Incarnations,
    /// What the peer has last said of its journal, in any incarnation.
    pub testimony: Option<Testimony>,
    /// What this node has last told the peer of its own, and when.
    pub reported: Option<(JournalReport, Instant)>,
    /// When this incarnation of the peer was first heard from, and when last.
    pub met: Instant,
    pub heard: Option<Instant>,
    /// When the peer sent its latest heartbeat, by the peer's clock.
    pub echo: Option<Instant>,
    /// When the peer last answered one of our heartbeats.
    pub answered: Option<Instant>,
    /// How long that answer took.
    pub round_trip: Duration,
    pub health: Health,
    pub promptness: Promptness,
    pub distance: Distance,
    /// Until when the peer counts as loaded, because its journal has been filling.
    pub loaded_until: Instant,
    pub remoteness: Remoteness,
    /// When the peer last reported that its disk had run short of room.
    pub ran_short: Option<Instant>,
    /// Whether to send the peer a heartbeat now, ahead of the schedule.
    pub is_urgent: bool,
    /// Whether the peer has answered a heartbeat since it was last sent one for a confirmation.
    pub may_confirm: bool,
    /// When its answer last came while a ticket was still waiting for one.
    pub confirmed_first: Instant,
    /// Whether the peer leaves a probe unanswered, and acknowledges nothing in any other volume.
    pub drops_records: bool,
    /// Whether this incarnation of the peer has said that it is about to end.
    pub is_stopping: bool,
}

impl Link {
    /// Whether the peer's heartbeats arrive here, even if ours do not arrive there.
    pub fn is_heard(&self, now: Instant) -> bool {
        self.heard.max(self.answered).is_some_and(|heard| now - heard < TIMING.peer_timeout())
    }

    pub fn is_live(&self, now: Instant) -> bool {
        self.answered.is_some_and(|answered| now - answered < TIMING.peer_timeout())
    }
}

/// A lease promise: until `until`, this copy votes for no successor to the primary of `epoch` or of
/// an earlier epoch.
#[derive(Clone, Copy)]
pub(crate) struct Promise {
    epoch: Epoch,
    until: Instant,
    /// The term of its last renewal.
    term: LeaseTerm,
}

impl Promise {
    pub const fn new(epoch: Epoch, until: Instant) -> Self {
        Self { epoch, until, term: LeaseTerm::LONGEST }
    }

    pub const fn term(self) -> LeaseTerm {
        self.term
    }

    pub const fn until(self) -> Instant {
        self.until
    }

    /// Ends the promise at `now`, unless it was made to a primary after that of `epoch`.
    pub fn release(&mut self, epoch: Epoch, now: Instant) {
        if self.epoch <= epoch {
            self.until = self.until.min(now);
        }
    }
}

impl Leading {
    /// Whether to ask `node` to renew the lease. A primary whose records do not get through lets its
    /// lease expire and is replaced (R7). A learner is exempt, because it answers nothing before its
    /// first heartbeat.
    pub fn renews_with(&self, cx: &Cx<'_>, node: NodeId) -> bool {
        let is_reached = self.peer(node).is_some_and(|peer| peer.is_reached(cx.now))
            && cx.links.get(&node).is_none_or(|link| !link.drops_records);
        (self.is_learner(node) || is_reached) && !self.should_abandon_lease(cx)
    }
}

impl Link {
    /// Chooses a volume in which to probe `node`, if that replica has been idle in all of them. The primary
    /// would otherwise not notice that only its heartbeats get through. One volume stands for all, so idle
    /// traffic does not grow with their number. Others are tried if a live replica ignores that one.
    pub fn volume_to_probe<'a>(
        &mut self,
        copies: impl Iterator<Item = &'a VolumeCopy> + Clone,
        node: NodeId,
        now: Instant,
    ) -> Option<VolumeId> {
        let peers = copies.filter_map(|copy| Some((copy.volume, copy.serving()?.peer(node)?)));
        let peers = peers.filter(|(_, it)| it.is_trusted);
        let is_idle = peers.clone().all(|(_, it)| now - it.answered >= IDLE_MAX);
        self.drops_records = is_idle && peers.clone().any(|(_, it)| !it.is_reached(now));
        is_idle.then_some(())?;
        peers
            .max_by_key(|(_, it)| (it.is_reached(now) == self.is_live(now), it.answered))
            .map(|(volume, _)| volume)
    }
}

impl VolumeCopy {
    /// Renews the promise to `primary` if that is allowed, and returns whether it did. `echo` is
    /// when this node sent the latest heartbeat that the primary has received.
    pub fn renew_promise(
        &mut self,
        cx: &mut Cx<'_>,
        primary: NodeId,
        epoch: Epoch,
        echo: Option<Instant>,
        term: LeaseTerm,
    ) -> bool {
        if !self.map.has_read() || self.has_diverged() || !self.recognize(cx, primary, epoch) {
            return false;
        }
        let Some(following) = self.term.following_mut() else { return false };
        // A primary that cannot receive repeats its last echo. It can commit nothing, so its lease
        // must be allowed to expire.
        if echo <= following.echo || echo.is_none_or(|echo| cx.now - echo > ECHO_AGE_MAX) {
            return false;
        }
        following.echo = echo;
        if !self.takeover.cancel_pre_vote(cx.now) {
            return false;
        }
        // The primary may still count on an earlier promise of a longer term.
        let until = self.promise.until.max(cx.now + term.duration());
        self.promise = Promise { epoch, until, term };
        true
    }

    /// `replica` has promised in answer to the heartbeat sent at `asked`.
    pub fn handle_promise(
        &mut self,
        replica: NodeId,
        epoch: Epoch,
        asked: Instant,
        term: LeaseTerm,
    ) {
        if epoch == self.term.epoch()
            && let Some(leading) = self.term.leading_mut()
            && let Some(peer) = leading.peer_mut(replica)
        {
            peer.handle_promise(asked, term);
        }
    }
}
