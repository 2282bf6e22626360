//! Keeps a thin copy and its *neighbour*, which share a site, from confirming writes alone (R23).
//!
//! They are a majority, but could be lost together. So a commit also waits for a copy elsewhere, unless that is
//! unreachable, has a failing disk, or is over [`LAG_MAX`] further behind than its distance explains. Nothing else
//! excuses it: neither being a straggler, nor being too far behind to take over.

use emberfs_types::{Index, Instant, Membership, NodeId, SpaceLevel, TIMING, ThinSeat};

use crate::commit::primary::Leading;
use crate::commit::ship::{LAG_MAX, Peer};
use crate::context::Cx;
use crate::log::Log;
use crate::message::{Condition, Health};

impl Leading {
    /// How far a commit may go, whatever a majority has flushed.
    pub fn flushed_elsewhere(&self, cx: &Cx<'_>, membership: &Membership, log: &Log) -> Index {
        self.limits(cx, membership, log).flatten().min().unwrap_or(Index(u64::MAX))
    }

    /// Whether commits do without a second site now.
    pub fn confirms_in_one_site(&self, cx: &Cx<'_>, membership: &Membership, log: &Log) -> bool {
        self.is_serving && self.limits(cx, membership, log).any(|limit| limit.is_none())
    }

    /// For each thin copy that has a neighbour, how far the awaited copies outside their site have flushed.
    fn limits(
        &self,
        cx: &Cx<'_>,
        membership: &Membership,
        log: &Log,
    ) -> impl Iterator<Item = Option<Index>> {
        let flushed = move |&node: &NodeId| match self.peer(node) {
            Some(peer) => self.keeps_up(cx, peer, log).then_some(peer.flushed),
            None => can_flush(cx.health()).then(|| log.flushed()),
        };
        let seats = membership.thin.iter().filter(|seat| seat.neighbour.is_some());
        seats.map(move |seat| {
            membership.copies.iter().filter(|&&it| is_apart(seat, it)).filter_map(flushed).max()
        })
    }

    fn keeps_up(&self, cx: &Cx<'_>, peer: &Peer, log: &Log) -> bool {
        // A new primary does not know yet what a replica has.
        let flushed =
            if peer.answered == Instant(0) { Index(self.no_op.0 - 1) } else { peer.flushed };
        // It takes one round trip to find out, and a second for the records.
        let round_trip = cx.links.get(&peer.node).map(|link| link.round_trip).unwrap_or_default();
        let limit = LAG_MAX + 2 * round_trip.min(TIMING.peer_timeout());
        let is_recent = |arrived: Instant| cx.now - arrived <= limit;
        cx.is_live(peer.node)
            && can_flush(cx.health_of(peer.node))
            && peer.condition != Some(Condition::Incomplete)
            && (flushed == log.last().index || log.arrival(flushed.next()).is_some_and(is_recent))
    }
}

/// Whether every commit waits for this member, so that its records must not be held back.
pub(crate) fn is_needed_for_second_site(membership: &Membership, node: NodeId) -> bool {
    membership.thin.iter().any(|seat| is_apart(seat, node))
}

fn is_apart(seat: &ThinSeat, node: NodeId) -> bool {
    seat.neighbour.is_some_and(|neighbour| ![seat.node, neighbour].contains(&node))
}

/// A disk that is only low on space still keeps up.
fn can_flush(health: Health) -> bool {
    health.space < SpaceLevel::Full && !health.slow && !health.stalled
}
