//! Lets one replica *trail* the other, and get its records in batches.
//!
//! A commit needs one replica. Normally both get each record at once, and the quicker one decides. That race
//! doubles the packets, the flushes and the replicas' turns. It is not worth that while only heavy writers wait.
//! Nor is it on a busy node whose replicas are far away, or slow to answer (`journal/trailing-replicas.md`).
//!
//! This only delays messages, which the network may do too. A record that is late in committing goes to
//! the trailing replica at once, and nothing trails while either of the other two copies is late.

use std::time::Duration;

use emberfs_types::{Index, Instant, NodeId};

use crate::NodeTotals;
use crate::commit::primary::Leading;
use crate::commit::ship::Peer;
use crate::context::Cx;
use crate::log::Log;

/// In a burst, a batch leaves once it weighs this much, or its oldest record has waited this long. A send costs
/// about the same for one mail message as for five.
const BURST_WEIGHT: u64 = 22 << 10;
const BURST_DELAY: Duration = Duration::from_millis(2);

/// On a busy node a batch leaves at this weight, or else once in each period. A longer period would cost
/// a packet more, since TCP waits no longer to acknowledge the replica's last reply.
const BUSY_WEIGHT: u64 = 48 << 10;
const BUSY_PERIOD: Duration = Duration::from_millis(40);

/// A node is busy from this many group commits a second, until they fall to half. One caller cannot make so many with a far replica.
pub(crate) const BUSY_RATE: u64 = 600;
const RATE_PERIOD: Duration = Duration::from_millis(500);

/// A peer is far if most of its answers to heartbeats take this long, by distance or for want of processor time.
/// Below that a commit's time is mostly its flush, and the race passes over a slow one.
const FAR: Duration = Duration::from_millis(1);

/// Whether the node's primaries, in all its shards, are busy.
#[derive(Default)]
pub(crate) struct Load {
    /// This shard's group commits that the node's total lacks.
    pub commits: u64,
    /// The total when the present period began.
    began: (Instant, u64),
    pub is_busy: bool,
}

impl Load {
    pub fn sample(&mut self, now: Instant, totals: &NodeTotals) {
        let total = totals.add_commits(std::mem::take(&mut self.commits));
        if now - self.began.0 >= RATE_PERIOD {
            let (began, before) = std::mem::replace(&mut self.began, (now, total));
            let rate = (total - before) * 1000 / (now - began).as_millis() as u64;
            self.is_busy = rate >= totals.busy_rate() >> u32::from(self.is_busy);
        }
    }
}

/// Which of a peer's last eight answers to heartbeats were slow, one bit for each.
#[derive(Default)]
pub(crate) struct Remoteness(u8);

impl Remoteness {
    pub fn handle_answer(&mut self, took: Duration) {
        self.0 = self.0 << 1 | u8::from(took >= FAR);
    }

    pub const fn is_far(&self) -> bool {
        self.0.count_ones() > 4
    }
}

/// The replica that trails, and how long its records may wait.
#[derive(Clone, Copy)]
pub(crate) struct Trailing {
    pub node: NodeId,
    /// After how long a commit is late. It is unset in a burst.
    hedge: Option<Duration>,
}

impl Trailing {
    /// Until when the records after `sent` wait for more, if they may.
    pub fn due(self, log: &Log, sent: Index, committed: Index) -> Option<Instant> {
        let (oldest, weight) = (log.arrival(sent.next())?, log.weight(sent, log.last().index));
        let Some(hedge) = self.hedge else {
            return (weight < BURST_WEIGHT).then_some(oldest + BURST_DELAY);
        };
        // All the batches for one node leave together and share its flush. Those for others leave at other times.
        let period = BUSY_PERIOD.as_nanos() as u64;
        let phase = u64::from(self.node.0) * (period * 618 / 1000) % period;
        let batch = Instant((oldest.0 + phase).next_multiple_of(period) - phase);
        let late = log.arrival(sent.max(committed).next()).map_or(Instant::NEVER, |it| it + hedge);
        (weight < BUSY_WEIGHT).then_some(batch.min(late))
    }
}

impl Leading {
    /// The replica that commits can do without for now.
    pub fn trailing(&mut self, cx: &Cx<'_>, log: &Log) -> Option<Trailing> {
        let chosen = self.choose_trailing(cx);
        for peer in &mut self.peers {
            peer.trails = chosen.is_some_and(|it| it.node == peer.node && it.hedge.is_some());
        }
        let Some(Trailing { node, hedge: Some(hedge) }) = chosen else { return chosen };
        let quick = self.peers.iter().find(|it| it.node != node)?;
        let unflushed = log.arrival(quick.flushed.min(log.flushed()).next());
        chosen.filter(|_| unflushed.is_none_or(|since| cx.now < since + hedge))
    }

    /// While a replica of a busy node trails: how long the other may take before it is late.
    pub fn hedge(&self) -> Option<Duration> {
        let [one, two] = &self.peers[..] else { return None };
        (one.trails != two.trails).then(|| if one.trails { two } else { one }.ack_time.late())
    }

    fn choose_trailing(&self, cx: &Cx<'_>) -> Option<Trailing> {
        let [one, two] = &self.peers[..] else { return None };
        let is_far = |it: &Peer| cx.links.get(&it.node).is_some_and(|it| it.remoteness.is_far());
        let is_saving = cx.load.is_busy && is_far(one) && is_far(two);
        let is_steady = || self.busy_with().is_none() && one.is_in_sync(cx) && two.is_in_sync(cx);
        if !((is_saving || cx.is_bulk_only) && is_steady()) {
            return None;
        } else if !is_saving {
            // If the other one stalls, this one's batches take it ahead, and they change places.
            let behind = if one.is_behind(two) { one } else { two };
            return Some(Trailing { node: behind.node, hedge: None });
        }

        // A thin copy can neither take over, nor commit with its neighbour alone. Otherwise the slower one trails.
        let rank = |peer: &Peer| {
            let usual = peer.ack_time.usual();
            (self.is_thin(peer.node), usual + if peer.trails { usual / 4 } else { Duration::ZERO })
        };
        let (quick, slow) = if rank(one) < rank(two) { (one, two) } else { (two, one) };
        let can_rely = !self.is_thin(quick.node) && !cx.is_stopping && !cx.is_leaving(quick.node);
        can_rely.then_some(Trailing { node: slow.node, hedge: Some(quick.ack_time.late()) })
    }
}
