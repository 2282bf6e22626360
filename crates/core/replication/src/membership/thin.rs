//! Lends an absent copy's seat to a *thin* copy, which has every row of the volume, and only the bytes
//! that were written after a *horizon*. It is made in minutes, and keeps the volume writable if a second copy
//! fails. The absent copy is the seat's *owner*, and takes it back by catching up.
//!
//! A thin copy votes and acknowledges like any member. These invariants keep that safe:
//!
//! - Every copy has flushed as far as the horizon, and no new copy is seated below it. So a thin copy can read
//!   back every write that it helps to confirm, and can bring any other copy up to date.
//! - At most one member is thin, so every quorum has a full copy.
//! - A thin copy never serves. It [stands](crate::election::thin) only as a last resort, to ship its records and hand over.
//! - A thin copy keeps its seat, and the seat its owner, until it has been [filled in](super::fill_in).
//! - A copy that lacks more than its seat allows takes no records until it has imported everything again.
//! - No former member is erased while a member is thin (see [`super::decommission`]).
//!
//! If the thin copy and a full one are both lost, the other full copy and the owner are no quorum. The operator
//! can give both up and accept the loss. The survivor then wins alone, and *reseats* the owner.

use std::time::Duration;

use emberfs_types::{Epoch, Index, Instant, NodeId, Position, ThinSeat};

use crate::Refusal;
use crate::commit::primary::Leading;
use crate::context::Cx;
use crate::copy::VolumeCopy;
use crate::message::{Condition, Topic, VoterState};
use crate::repair::Repairs;
use crate::term::Role;

/// After a restart of all three copies, a thin one may be given needlessly what was written in this time.
const STORE_INTERVAL: Duration = Duration::from_secs(30);

/// The greatest horizon that a copy knows of. It outlasts a takeover, after which an absent copy cannot
/// say what it has. Any lower one is true as well, so the journal's may lag.
pub(crate) struct Horizon {
    known: Position,
    /// What the copy's metadata says, and when that may next change.
    stored: Position,
    store_at: Instant,
}

impl Horizon {
    pub const fn recover(stored: Position, now: Instant) -> Self {
        Self { known: stored, stored, store_at: now }
    }

    pub const fn stored(&self) -> Position {
        self.stored
    }
}

impl Leading {
    /// The horizon of which a learner must be told: its own if it is to be thin, or none at all if it may be
    /// thin and must not stay so. That waits until it has supplied what it can (R18). A learner that is far behind
    /// says nothing of its condition, and would otherwise catch up only to import everything again.
    pub fn invitation_for(&self, node: NodeId, repairs: &Repairs) -> Option<Index> {
        let change = self.replacement.as_ref().filter(|_| self.is_learner(node))?;
        let is_unknown = self.peer(node).is_some_and(|it| it.condition.is_none());
        let may_be_thin = self.is_thin(node) || is_unknown;
        let must_fill = !change.is_consultation() && may_be_thin && !repairs.may_need(node);
        change.thin.map(|seat| seat.horizon.index).or(must_fill.then_some(Index(0)))
    }

    /// Whether a peer has said that it is thin, or is meant to be.
    pub fn is_thin(&self, node: NodeId) -> bool {
        let invited = self.replacement.as_ref().and_then(|change| change.thin);
        invited.is_some_and(|seat| seat.node == node)
            || self.peer(node).is_some_and(|peer| peer.condition == Some(Condition::Thin))
    }
}

impl VolumeCopy {
    /// Where a new thin copy would begin.
    pub fn horizon(&self) -> Position {
        if self.is_abandoned(self.horizon.known) { Position::default() } else { self.horizon.known }
    }

    /// Puts the horizon in the journal from time to time. A primary does so at once when a replica falls silent,
    /// since the horizon then stands still, and could not be computed again. Returns when to call it again.
    pub fn store_horizon(&mut self, cx: &Cx<'_>) -> Instant {
        let peers = self.serving().map_or(&[][..], |leading| &leading.peers);
        let stands_still = peers.iter().any(|it| !it.is_reached(cx.now));
        let Horizon { known, stored, store_at } = &mut self.horizon;
        if known == stored {
            return Instant::NEVER;
        } else if cx.now < *store_at && !stands_still {
            return *store_at;
        }
        (*stored, *store_at) = (*known, cx.now + STORE_INTERVAL);
        self.log.queue_unawaited_metadata(self.metadata());
        Instant::NEVER
    }

    /// Notes how far the primary's peers have all flushed. An owner is not among them, but needs the
    /// change log from its horizon on.
    pub fn note_everywhere(&mut self, flushed: Index) {
        let owed = self.members.current().thin.iter().map(|seat| seat.horizon.index);
        self.everywhere = owed.fold(flushed, Index::min);
        let whole = self.log.boundary_at_or_before(self.everywhere.min(self.committed.get()));
        if whole > self.horizon().index
            && let Some(position) = self.log.position_at(whole)
        {
            self.horizon.known = position;
        }
    }

    /// Remembers a thin seat's horizon, which stays true after the seat has gone. The caller persists it.
    pub fn note_thin_seats(&mut self) {
        for seat in &self.members.current().thin {
            if seat.horizon.index > self.horizon().index {
                (self.horizon.known, self.horizon.stored) = (seat.horizon, seat.horizon);
            }
        }
    }

    /// A thin copy exports only to one that has digested up to its horizon. The importer may have those
    /// records without having heard of their commit.
    pub fn vouch_for_horizon(&self, cx: &mut Cx<'_>, importer: NodeId, since: Index) {
        if since < self.area.horizon {
            cx.send(importer, self.volume, Topic::Committed(self.horizon()));
        }
    }

    pub fn handle_committed(&mut self, position: Position) {
        if self.log.holds(position) {
            self.committed.advance(position.index, &self.log);
        }
    }

    /// How much this copy may lack, unless it is no member and has not been told.
    pub fn allowed_horizon(&self) -> Option<Index> {
        let membership = self.members.current();
        match self.term.role() {
            _ if membership.copies.contains(&self.node) => {
                Some(membership.thin_seat_of(self.node).map_or(Index(0), |it| it.horizon.index))
            }
            Role::Following(following) => following.invitation,
            Role::Waiting | Role::Candidate(_) | Role::Leading(_) => None,
        }
    }

    /// Whether it lacks more than that. It may have a disk from a time when it was thin.
    pub fn is_too_thin(&self) -> bool {
        self.area.horizon > Index(0)
            && self.allowed_horizon().is_some_and(|it| it < self.area.horizon)
    }

    /// Whether it lacks old bytes, or has a seat in which it may.
    pub fn is_thin(&self) -> bool {
        self.area.horizon > Index(0) || self.members.current().thin_seat_of(self.node).is_some()
    }

    pub fn handle_invitation(
        &mut self,
        cx: &mut Cx<'_>,
        from: NodeId,
        epoch: Epoch,
        horizon: Index,
    ) {
        if self.recognize(cx, from, epoch)
            && let Some(following) = self.term.following_mut()
        {
            following.invitation = Some(horizon);
        }
    }

    /// The thin seat, if this copy must first import what lies below its horizon from the owner. That
    /// is a last resort, for when the thin copy has had to lead.
    pub fn seat_beyond_reach(&self) -> Option<&ThinSeat> {
        let Role::Following(following) = self.term.role() else { return None };
        let seat = self.members.current().thin_seat_of(following.primary)?;
        (self.must_import() && self.import_base() < seat.horizon.index).then_some(seat)
    }

    /// Whether this copy needs heartbeats with `node` because that owns the thin seat.
    pub fn awaits_owner(&self, node: NodeId) -> bool {
        let membership = self.members.current();
        let follows =
            matches!(self.term.role(), Role::Following(_)) && !self.takeover.is_in_pre_vote();
        membership.is_owner(node)
            && membership.copies.contains(&self.node)
            && (!follows || self.seat_beyond_reach().is_some())
    }

    /// The seat that this copy could give back to its owner without a quorum, given its `own` state. It must
    /// be a full copy that has lost nothing, and both others must be given up. A change of copies that they
    /// have left unfinished is ignored.
    pub fn seat_to_reclaim(&self, own: &VoterState) -> Option<ThinSeat> {
        let membership = self.members.current();
        let mut copies = membership.sets().next()?;
        let is_last = copies.clone().filter(|node| !own.given_up.contains(node)).eq([self.node])
            && own.condition > Condition::Thin
            && own.has_lost_nothing(own.last);
        copies.find_map(|node| membership.thin_seat_of(node)).copied().filter(|_| is_last)
    }

    /// That seat, once the operator has accepted the loss.
    pub fn reclaimed_seat(&self, own: &VoterState) -> Option<ThinSeat> {
        own.accepted_loss.filter(|&it| it <= own.last).and_then(|_| self.seat_to_reclaim(own))
    }

    /// Begins to replace `outgoing` with a thin copy. If that is thin already, its terms are passed on.
    pub fn lend_seat(
        &mut self,
        cx: &mut Cx<'_>,
        outgoing: NodeId,
        incoming: NodeId,
        neighbour: Option<NodeId>,
    ) -> Result<(), Refusal> {
        let (owner, horizon) = match self.members.current().thin.first() {
            None => (outgoing, self.horizon()),
            Some(seat) if seat.node != outgoing => return Err(Refusal::Thin(seat.node)),
            Some(seat) if seat.owner == incoming => return Err(Refusal::Owner(incoming)),
            Some(seat) => (seat.owner, seat.horizon),
        };
        let seat = ThinSeat { node: incoming, owner, horizon, neighbour };
        self.begin_replacement(cx, outgoing, incoming, false, Some(seat))
    }
}
