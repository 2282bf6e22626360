//! Plans thin copies. One is made soon after a replica falls absent, since it costs little. It goes when
//! its seat's owner returns, or when the owner's copy has been rebuilt.
//!
//! Lending and returning a seat wait for no rebuild, and may cancel one, since they are far quicker.

use std::time::Duration;

use emberfs_replication::{ReplicaStatus, VolumeStatus};
use emberfs_types::{Instant, NodeId};

use super::{Order, Planner, Rebuild, is_sound, is_unwanted};
use crate::{Fleet, Step};

impl Planner {
    /// The seat of a replica that has been unreachable for `after` is lent. With `None`, no seat is.
    pub const fn set_thin_after(&mut self, after: Option<Duration>) {
        self.thin_after = after;
    }

    /// Begins to lend or return a seat of a volume in which no copy is being replaced, if that is due.
    pub(super) fn change_thin_seat(
        &mut self,
        now: Instant,
        fleet: &Fleet,
        copy: &VolumeStatus,
    ) -> Option<Order> {
        let (leaving, joining, order) = if let Some((thin, owner)) = self.due_return(fleet, copy) {
            // Nothing that the thin copy does makes this needless.
            (
                self.node,
                owner,
                Order::Step(copy.volume, Step::Replace { leaving: thin, joining: owner }),
            )
        } else {
            let (leaving, joining) = self.due_loan(now, fleet, copy)?;
            let mut staying =
                members(copy).map(|it| it.node).filter(|&it| it != leaving).chain([self.node]);
            let neighbour = staying.find(|&it| fleet.share_domain(it, joining));
            (leaving, joining, Order::Lend { volume: copy.volume, leaving, joining, neighbour })
        };
        self.building.insert(copy.volume, Rebuild::new(leaving, joining, now));
        Some(order)
    }

    /// Whether a volume's next change is the loan of a seat.
    pub(super) fn awaits_loan(&self, now: Instant, fleet: &Fleet, copy: &VolumeStatus) -> bool {
        self.due_return(fleet, copy).is_none() && self.due_loan(now, fleet, copy).is_some()
    }

    /// Whether the copy that is being made on `joining` keeps an owner waiting, or keeps an absent replica's
    /// seat from being lent.
    pub(super) fn is_in_the_way(
        &self,
        now: Instant,
        fleet: &Fleet,
        copy: &VolumeStatus,
        joining: NodeId,
    ) -> bool {
        if copy.thin_seat.is_some() {
            return self.due_return(fleet, copy).is_some_and(|(_, owner)| owner != joining);
        }
        let ordered = self.building.get(&copy.volume).zip(self.due_loan(now, fleet, copy));
        ordered.is_some_and(|(rebuild, (absent, _))| rebuild.leaving != absent)
    }

    /// The thin copy and the owner that should take its seat now. That does not wait, since the volume
    /// cannot lose the thin copy's site until then.
    fn due_return(&self, fleet: &Fleet, copy: &VolumeStatus) -> Option<(NodeId, NodeId)> {
        let seat = copy.thin_seat.filter(|_| copy.is_owner_back)?;
        let is_welcome =
            !is_unwanted(fleet, seat.owner) && !self.failed_owners.contains(&seat.owner);
        is_welcome.then_some((seat.node, seat.owner))
    }

    /// The replica whose seat should go to a new thin copy, and the node for that.
    fn due_loan(
        &self,
        now: Instant,
        fleet: &Fleet,
        copy: &VolumeStatus,
    ) -> Option<(NodeId, NodeId)> {
        let after = self.thin_after?;
        let has_failed = |node| self.failing.get(&node).is_some_and(|&since| now - since >= after);
        let leaving = match copy.thin_seat {
            Some(seat) => Some(seat.node).filter(|&it| has_failed(it) || is_unwanted(fleet, it)),
            None => members(copy).find(|it| !it.live && has_failed(it.node)).map(|it| it.node),
        }?;
        let staying =
            members(copy).find(|it| it.node != leaving).filter(|it| is_sound(it) && !it.thin)?;

        // The owner's site keeps the copies apart. Failing that, the primary's site must not confirm alone.
        let owner = copy.thin_seat.map_or(leaving, |seat| seat.owner);
        let up = self.probes.up_site(now, fleet.neighbours(owner), after / 2).unwrap_or_default();
        let cost = |node| {
            let is_fit = ![leaving, owner].contains(&node)
                && self.may_take_a_copy(node)
                && (up.contains(&node) || !fleet.share_site(node, owner));
            is_fit.then(|| usize::from(fleet.share_site(node, self.node)))
        };
        Some((leaving, fleet.choose(copy.volume, &[self.node, staying.node], cost)?))
    }
}

/// The replicas other than a new one.
fn members(copy: &VolumeStatus) -> impl Iterator<Item = &ReplicaStatus> {
    copy.replicas.iter().filter(|it| copy.joining != Some(it.node))
}
