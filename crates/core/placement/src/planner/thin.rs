//! Plans thin copies. One is made soon after a replica falls absent, since it costs little. It goes when
//! its seat's owner returns, or when the owner's copy has been rebuilt.
//!
//! Lending and returning a seat wait for no rebuild, and may cancel one, since they are far quicker.

use std::time::Duration;

use emberfs_replication::VolumeStatus;
use emberfs_types::{Instant, NodeId};

use super::{Order, Planner, Rebuild, is_sound, is_unwanted, members};
use crate::fleet::owner_of;
use crate::{Fleet, Step};

/// A copy in another site delays commits if a record has waited this long for it.
const DELAY_MIN: Duration = Duration::from_millis(50);
/// A delay has ended if none has been seen for this long. It shows only while somebody writes.
const DELAY_GAP_MAX: Duration = Duration::from_secs(10);

impl Planner {
    /// The seat of a replica that has been unreachable for `after` is lent. With `None`, no seat is.
    pub const fn set_thin_after(&mut self, after: Option<Duration>) {
        self.thin_after = after;
    }

    pub(super) fn observe_seats(&mut self, now: Instant, led: &[&VolumeStatus]) {
        let seats = || led.iter().filter_map(|copy| Some((copy, copy.thin_seat?)));
        // An owner that has been away for the whole grace is due anyway. If it returns, it starts afresh.
        let (failing, grace) = (&self.failing, self.grace);
        self.unseated.retain(|&(volume, owner), _| {
            seats().any(|(copy, seat)| (copy.volume, seat.owner) == (volume, owner))
                && failing.get(&owner).is_none_or(|&since| now - since < grace)
        });
        self.delayed.retain(|_, seen| now - seen.end < DELAY_GAP_MAX);
        for (copy, seat) in seats().filter(|(_, seat)| seat.neighbour == Some(self.node)) {
            let mut elsewhere = members(copy).filter(|it| it.node != seat.node && is_sound(it));
            if elsewhere.any(|it| it.straggler || it.lag >= DELAY_MIN) {
                self.delayed.entry(copy.volume).or_insert(now..now).end = now;
            }
        }
    }

    /// Begins to lend or return a seat of a volume in which no copy is being replaced, if that is due.
    pub(super) fn change_thin_seat(
        &mut self,
        now: Instant,
        fleet: &Fleet,
        copy: &VolumeStatus,
    ) -> Option<Order> {
        if let Some((leaving, joining)) = self.due_return(now, fleet, copy) {
            self.building.insert(copy.volume, Rebuild::new(self.node, joining, now));
            return Some(Order::Step(copy.volume, Step::Replace { leaving, joining }));
        }
        let loan = self.due_loan(now, fleet, copy);
        let (leaving, joining) = loan.or_else(|| self.due_move(now, fleet, copy))?;
        let rebuild = Rebuild::new(if loan.is_some() { leaving } else { self.node }, joining, now);
        self.building.insert(copy.volume, Rebuild { is_thin: true, ..rebuild });
        let neighbour =
            self.kept(copy, leaving).into_iter().find(|&it| fleet.share_domain(it, joining));
        Some(Order::Lend { volume: copy.volume, leaving, joining, neighbour })
    }

    /// Whether a volume's next change is the loan of a seat.
    pub(super) fn awaits_loan(&self, now: Instant, fleet: &Fleet, copy: &VolumeStatus) -> bool {
        let loan = || self.due_loan(now, fleet, copy).or_else(|| self.due_move(now, fleet, copy));
        self.due_return(now, fleet, copy).is_none() && loan().is_some()
    }

    /// Whether a full copy is being made, for a repair, a drain or a move, while another node could take an
    /// absent replica's seat.
    pub(super) fn delays_loan(&self, now: Instant, fleet: &Fleet, copy: &VolumeStatus) -> bool {
        let Some(joining) = copy.joining.filter(|_| copy.waiting_for.is_none()) else {
            return false;
        };
        let is_quick = copy.is_lending()
            || self
                .building
                .get(&copy.volume)
                .is_some_and(|it| it.is_thin && it.joining == joining)
            || copy.thin_seat.is_some_and(|seat| seat.owner == joining);
        !is_quick && self.due_loan(now, fleet, copy).is_some_and(|(_, thin)| thin != joining)
    }

    /// Whether the copy that is being made keeps an owner waiting.
    pub(super) fn delays_return(&self, now: Instant, fleet: &Fleet, copy: &VolumeStatus) -> bool {
        self.due_return(now, fleet, copy).is_some_and(|(thin, owner)| {
            copy.joining != Some(owner) && !self.is_due(now, fleet, copy, thin)
        })
    }

    /// The thin copy and the owner that should take its seat now. That does not wait, since the volume
    /// cannot lose the thin copy's site until then. An owner that has failed at it for the whole grace is
    /// tried again only while no other node can take its copy.
    fn due_return(
        &self,
        now: Instant,
        fleet: &Fleet,
        copy: &VolumeStatus,
    ) -> Option<(NodeId, NodeId)> {
        let seat = copy.thin_seat.filter(|_| copy.is_owner_back)?;
        let is_replaced = self.is_due(now, fleet, copy, seat.node)
            && self.substitute(now, fleet, copy, seat.node).is_some();
        let is_welcome =
            !is_unwanted(fleet, seat.owner) && !self.failed_owners.contains(&seat.owner);
        (is_welcome && !is_replaced).then_some((seat.node, seat.owner))
    }

    /// The replica whose seat should go to a new thin copy, since it is absent or drained.
    pub(super) fn seat_to_lend(
        &self,
        now: Instant,
        fleet: &Fleet,
        copy: &VolumeStatus,
    ) -> Option<NodeId> {
        let after = self.thin_after?;
        let has_failed = |node| self.failing.get(&node).is_some_and(|&since| now - since >= after);
        let leaving = match copy.thin_seat {
            Some(seat) => Some(seat.node).filter(|&it| has_failed(it) || is_unwanted(fleet, it)),
            None => members(copy).find(|it| !it.live && has_failed(it.node)).map(|it| it.node),
        }?;
        members(copy).any(|it| it.node != leaving && is_sound(it) && !it.thin).then_some(leaving)
    }

    /// The thin copy, if it is in this node's site and every commit has long been waiting for a slow copy
    /// elsewhere. In that copy's site it would confirm them itself.
    pub(super) fn seat_to_move(&self, now: Instant, copy: &VolumeStatus) -> Option<NodeId> {
        let seat = copy.thin_seat.filter(|seat| seat.neighbour == Some(self.node))?;
        let began = self.delayed.get(&copy.volume)?.start;
        let is_lasting = now - began >= self.thin_after?.max(2 * DELAY_GAP_MAX);
        (is_lasting && members(copy).all(is_sound)).then_some(seat.node)
    }

    fn due_loan(
        &self,
        now: Instant,
        fleet: &Fleet,
        copy: &VolumeStatus,
    ) -> Option<(NodeId, NodeId)> {
        let leaving = self.seat_to_lend(now, fleet, copy)?;
        // A thin copy would discard what a full one has received so far.
        let is_free = |node| ![copy.joining, copy.unfinished].contains(&Some(node));
        let joining = self.borrower(now, fleet, copy, leaving, is_free);
        Some((leaving, joining.or_else(|| self.borrower(now, fleet, copy, leaving, |_| true))?))
    }

    fn due_move(
        &self,
        now: Instant,
        fleet: &Fleet,
        copy: &VolumeStatus,
    ) -> Option<(NodeId, NodeId)> {
        let leaving = self.seat_to_move(now, copy)?;
        let is_elsewhere =
            |node| !fleet.share_domain(node, self.node) && copy.unfinished != Some(node);
        Some((leaving, self.borrower(now, fleet, copy, leaving, is_elsewhere)?))
    }

    /// The node for a thin copy in the seat of `leaving`. The owner's site keeps the copies apart. Failing that, the
    /// primary's site must not confirm alone.
    fn borrower(
        &self,
        now: Instant,
        fleet: &Fleet,
        copy: &VolumeStatus,
        leaving: NodeId,
        is_allowed: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let (owner, grace) = (owner_of(copy.thin_seat, leaving), self.thin_after? / 2);
        let up = self.probes.mostly_up(now, fleet.neighbours(owner), grace).unwrap_or_default();
        self.choose(fleet, copy, leaving, |node| {
            let is_fit = node != leaving
                && is_allowed(node)
                && (up.contains(&node) || !fleet.share_site(node, owner));
            is_fit.then(|| usize::from(fleet.share_domain(node, self.node)))
        })
    }
}
