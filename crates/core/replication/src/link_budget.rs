//! Bounds the bytes that are on their way to a peer, over all of a node's volumes and shards.
//!
//! Each volume has a window of its own, but they all share the link. Thirty full windows are seconds of a link's time,
//! and small mail, replies and renewals would wait behind them. So bulk traffic takes turns, first come, first served,
//! within a budget. Each [`Share`] has its own, so none can starve another. Small messages never ask.
//!
//! A budget is what the link has delivered in the last [`PERIOD`], within limits. So its queue stays about that short,
//! and a fast link is kept full. Nothing here affects safety.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use emberfs_types::{Instant, NodeId};

use crate::{NodeTotals, WINDOW};

const PERIOD: Duration = Duration::from_millis(100);

/// A lone volume gets its whole window. The most is half of what a connection can queue.
const BUDGET_MIN: u64 = WINDOW;
const BUDGET_MAX: u64 = 16 << 20;

/// Bytes of which none have been confirmed for this long are not on the link, whatever has become of them.
const LAPSE: Duration = Duration::from_secs(2);

/// A waiter asks again after this long for each budget that is ahead of it, up to so many.
const POLL: Duration = Duration::from_millis(3);
const ROUNDS_MAX: u64 = 32;

/// One that has not asked for this long loses its place.
const PLACE_KEPT: Duration = Duration::from_millis(300);

/// A kind of bulk traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Share {
    /// Records for the peer's replicas.
    Records,
    /// Chunks of snapshots.
    Repairs,
    /// Large reads from the peer's primaries, and large writes to them.
    Calls,
}

#[derive(Debug, Default)]
pub(crate) struct LinkBudgets(BTreeMap<(NodeId, Share), Arc<Mutex<Budget>>>);

#[derive(Debug, Default)]
struct Budget {
    /// Numbers the claims and the places in the queue.
    serial: u64,
    /// By claim: its bytes, and when they last changed.
    in_flight: BTreeMap<u64, (u64, Instant)>,
    /// By place: the bytes that are wanted, and when they last were.
    waiting: BTreeMap<u64, (u64, Instant)>,
    period_began: Instant,
    delivered: u64,
    delivered_before: u64,
    moved: Instant,
}

impl Budget {
    fn serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    fn size(&mut self, now: Instant) -> u64 {
        let span = now - self.period_began;
        if span >= PERIOD {
            let delivered = u128::from(std::mem::take(&mut self.delivered));
            self.delivered_before = (delivered * PERIOD.as_nanos() / span.as_nanos()) as u64;
            self.period_began = now;
        }
        self.delivered_before.clamp(BUDGET_MIN, BUDGET_MAX)
    }

    fn used(&mut self, now: Instant) -> u64 {
        self.in_flight.retain(|_, (_, changed)| now - *changed < LAPSE);
        self.in_flight.values().map(|it| it.0).sum()
    }

    /// The bytes that are wanted ahead of a place, as far as they are worth counting.
    fn ahead_of(&mut self, place: u64, enough: u64, now: Instant) -> u64 {
        let (mut ahead, mut gone) = (0, Vec::new());
        for (&other, &(bytes, asked)) in self.waiting.range(..place) {
            if ahead >= enough {
                break;
            } else if now - asked >= PLACE_KEPT {
                gone.push(other);
            } else {
                ahead += bytes;
            }
        }
        for other in gone {
            self.waiting.remove(&other);
        }
        ahead
    }
}

/// What one sender has on its way to a peer, and its place in the queue. Dropping it gives up both.
#[derive(Debug)]
pub struct Claim {
    budget: Arc<Mutex<Budget>>,
    id: u64,
    bytes: u64,
    place: Option<u64>,
    retry_at: Instant,
}

impl NodeTotals {
    /// A new claim on a share of the link to `peer`.
    pub fn claim(&self, peer: NodeId, share: Share) -> Claim {
        let budget = self.link_budgets().0.entry((peer, share)).or_default().clone();
        let id = lock(&budget).serial();
        Claim { budget, id, bytes: 0, place: None, retry_at: Instant::NEVER }
    }
}

fn lock(budget: &Mutex<Budget>) -> MutexGuard<'_, Budget> {
    budget.lock().expect("a panic has stopped the node")
}

impl Claim {
    /// Joins the queue for so many bytes, or stays in it. Returns how much of the budget is left for this
    /// sender. Any at all allows one message.
    pub fn ask(&mut self, now: Instant, wanted: u64) -> u64 {
        let mut budget = lock(&self.budget);
        let place = self.place.filter(|it| budget.waiting.contains_key(it));
        let place = *self.place.insert(place.unwrap_or_else(|| budget.serial()));
        budget.waiting.insert(place, (wanted, now));
        let size = budget.size(now);
        let ahead = budget.ahead_of(place, ROUNDS_MAX * size, now);
        self.retry_at = now + POLL * (1 + ahead / size) as u32;
        size.saturating_sub(budget.used(now) + ahead)
    }

    /// Leaves the queue, having had its turn.
    pub fn leave(&mut self) {
        self.place.take().map(|it| lock(&self.budget).waiting.remove(&it));
        self.retry_at = Instant::NEVER;
    }

    /// When to ask again, if it is in the queue.
    pub const fn retry_at(&self) -> Instant {
        self.retry_at
    }

    /// States how much this sender has on its way. What it had more before has arrived.
    pub fn set(&mut self, now: Instant, bytes: u64) {
        let before = std::mem::replace(&mut self.bytes, bytes);
        if before == bytes {
            return;
        }
        let mut budget = lock(&self.budget);
        if bytes < before {
            (budget.delivered, budget.moved) = (budget.delivered + before - bytes, now);
        }
        if bytes == 0 {
            budget.in_flight.remove(&self.id);
        } else {
            budget.in_flight.insert(self.id, (bytes, now));
        }
    }

    /// Whether it has nothing on its way, and has no place or has neglected that.
    pub fn is_idle(&self, now: Instant) -> bool {
        self.bytes == 0 && (self.place.is_none() || now - self.retry_at >= PLACE_KEPT)
    }

    /// What the other senders have on their way.
    pub fn others(&self, now: Instant) -> u64 {
        lock(&self.budget).used(now).saturating_sub(self.bytes)
    }

    /// When anything in this share last arrived.
    pub fn moved(&self) -> Instant {
        lock(&self.budget).moved
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if let Ok(mut budget) = self.budget.lock() {
            budget.in_flight.remove(&self.id);
            self.place.map(|it| budget.waiting.remove(&it));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;
    const PEER: NodeId = NodeId(2);

    /// Thirty senders of 1 MiB at a time share a link that takes so long for each. Returns the most that it
    /// has queued, and how much each has sent.
    fn share_a_link(millis_per_mib: u64) -> (usize, Vec<u64>) {
        let totals = NodeTotals::default();
        let mut senders: Vec<_> =
            (0..30).map(|_| (totals.claim(PEER, Share::Records), 0)).collect();
        let (mut link, mut longest) = (std::collections::VecDeque::<usize>::new(), 0);
        for millis in 0..10_000 {
            let now = Instant(0) + Duration::from_millis(millis);
            if let Some(first) = link.pop_front_if(|_| millis % millis_per_mib == 0) {
                let claim = &mut senders[first].0;
                claim.set(now, claim.bytes - MIB);
            }
            for (number, (claim, sent)) in senders.iter_mut().enumerate() {
                while claim.ask(now, MIB) > 0 {
                    claim.leave();
                    claim.set(now, claim.bytes + MIB);
                    link.push_back(number);
                    *sent += 1;
                }
            }
            longest = longest.max(link.len());
        }
        (longest, senders.into_iter().map(|it| it.1).collect())
    }

    #[test]
    fn senders_take_turns_and_keep_a_link_full_but_its_queue_short() {
        for (millis_per_mib, queue) in [(40, 4), (10, 10), (1, 16)] {
            let (longest, sent) = share_a_link(millis_per_mib);
            assert_eq!(longest, queue);
            assert!(sent.iter().sum::<u64>() >= 9990 / millis_per_mib);
            assert!(sent[1..].iter().all(|it| it.abs_diff(sent[1]) <= 1), "{sent:?}");
        }
    }

    #[test]
    fn a_sender_that_is_stuck_or_gone_holds_up_nobody_for_long_and_no_other_share_at_all() {
        let (totals, now) = (NodeTotals::default(), Instant(0));
        let [mut stuck, mut gone, mut next] = [(); 3].map(|()| totals.claim(PEER, Share::Records));
        stuck.set(now, BUDGET_MIN);
        assert_eq!([gone.ask(now, BUDGET_MIN), next.ask(now, MIB)], [0, 0]);
        assert!(totals.claim(PEER, Share::Repairs).ask(now, MIB) > 0);
        assert_eq!(next.ask(now + LAPSE, MIB), BUDGET_MIN);
    }
}
