//! Confirms that a primary has no successor, without a clock, like Raft's `ReadIndex` (R10).
//!
//! A clock that stands still while its machine is paused makes an expired lease look valid. Such a
//! primary takes a [`Ticket`] when a call arrives, and sends a heartbeat at once. The ticket is
//! confirmed when enough replicas have given a lease promise in answer to a heartbeat that was sent
//! after it was taken. Only the order of those events matters.
//!
//! Such an extra heartbeat shares a packet with any record that is being sent, and is answered before that is flushed. One
//! extra heartbeat at a time is on its way to each replica, and it serves every ticket taken
//! meanwhile. If it is lost, the next periodic one confirms them.
//!
//! One replica's answer is enough. So the one that last answered first is asked, and the other only after [`HEDGE`].
//! A replica that [trails](crate::commit::trailing) is asked only once the other is late, as it is for records.

use std::collections::BTreeMap;
use std::time::Duration;

use emberfs_types::{Instant, NodeId, Ticket, VolumeId};

use crate::commit::primary::Leading;
use crate::context::Cx;

/// The least step between two timestamps.
pub(crate) const STEP: Duration = Duration::from_nanos(1);

/// Behind more uncommitted bytes than this, a confirmation takes the heartbeats' own connection.
pub(crate) const QUEUE_MAX: usize = 64 << 10;

/// A few round trips within a site.
const HEDGE: Duration = Duration::from_micros(200);

/// How long a ticket that nobody waits for waits for a heartbeat that is sent anyway.
const LAZY: Duration = Duration::from_micros(500);

#[derive(Default)]
pub(crate) struct Confirmations {
    /// The greatest `sent` of any heartbeat so far.
    last_sent: Instant,
    /// The latest ticket of each volume that has an unconfirmed one.
    pub wanted: BTreeMap<VolumeId, Ticket>,
    /// Likewise for those that nobody has been asked about, and when that is due.
    lazy: BTreeMap<VolumeId, Ticket>,
    lazy_until: Instant,
}

impl Confirmations {
    pub fn next_ticket(&self) -> Ticket {
        Ticket(self.last_sent + STEP)
    }

    pub fn take_ticket(&mut self, volume: VolumeId) -> Ticket {
        let ticket = self.next_ticket();
        self.wanted.insert(volume, ticket);
        ticket
    }

    pub fn take_lazy_ticket(&mut self, now: Instant, volume: VolumeId) -> Ticket {
        if self.lazy.is_empty() {
            self.lazy_until = now + LAZY;
        }
        let ticket = self.next_ticket();
        self.lazy.insert(volume, ticket);
        ticket
    }

    /// Makes the lazy tickets wanted, if others are or their time is up. Returns when that will be.
    pub fn hurry(&mut self, now: Instant) -> Instant {
        if !self.lazy.is_empty() && self.wanted.is_empty() && now < self.lazy_until {
            return self.lazy_until;
        }
        while let Some((volume, ticket)) = self.lazy.pop_first() {
            let wanted = self.wanted.entry(volume).or_insert(ticket);
            wanted.0 = wanted.0.max(ticket.0);
        }
        Instant::NEVER
    }

    /// The `sent` of a heartbeat that leaves now.
    pub fn stamp(&mut self, now: Instant) -> Instant {
        self.last_sent = self.wanted.values().fold(now.max(self.last_sent), |at, it| at.max(it.0));
        self.last_sent
    }
}

impl Leading {
    /// Names the replicas to `ask` about a ticket in a heartbeat that is `sent` now. Returns when to choose again.
    pub fn choose_confirmers(
        &mut self,
        cx: &Cx<'_>,
        ticket: Ticket,
        sent: Instant,
        mut ask: impl FnMut(NodeId),
    ) -> Instant {
        let first_asked = self.peers.iter().map(|it| it.asked).filter(|&it| it >= ticket.0).min();
        let hedge_at = first_asked.unwrap_or(sent) + self.hedge().map_or(HEDGE, |it| it.max(HEDGE));
        let rank = |this: &Self, at: usize| {
            let peer = &this.peers[at];
            let link =
                cx.links.get(&peer.node).filter(|it| it.may_confirm && peer.asked < ticket.0)?;
            (!this.is_learner(peer.node) && this.renews_with(cx, peer.node)).then_some((
                !peer.trails,
                link.confirmed_first,
                at,
            ))
        };
        // While the voters are changing, one answer may not be enough.
        let asks_all = self.peers.len() > 2 || cx.now >= hedge_at;
        let count = if asks_all { self.peers.len() } else { first_asked.is_none().into() };
        for _ in 0..count {
            let Some((.., at)) = (0..self.peers.len()).filter_map(|at| rank(self, at)).max() else {
                break;
            };
            self.peers[at].asked = sent;
            ask(self.peers[at].node);
        }
        if asks_all { Instant::NEVER } else { hedge_at }
    }

    /// Whether every set of voters has renewed the lease since the ticket was taken.
    pub fn is_confirmed(&self, ticket: Ticket) -> bool {
        self.confirmed_at() >= ticket.0
    }

    /// When the latest heartbeat was sent that every set of voters has answered.
    pub fn confirmed_at(&self) -> Instant {
        let confirmed =
            |outsider| self.reached_without(outsider, Instant::NEVER, |peer| Some(peer.confirmed));
        self.least_over_sets(confirmed)
    }
}
