//! Graceful shutdown, in which no call fails and no node waits for a lease to expire.
//!
//! A takeover needs this node's vote, and its calls have no time to spare for a restart, so the node
//! serves on until that has ended, and until every call that began before the order has its answer.
//! It also stays for a takeover that it notices while it is stopping, and for
//! a handover that must wait for the file leases of a silent node to expire. A node whose index
//! is damaged waits for no takeover: it can serve no volume that it wins, and its restart is slow.
//!
//! Not every lock can be handed on to the next daemon, so the node first lets its processes release theirs. Then it
//! stops accepting calls, finishes those in progress, and hands over the volumes that it leads.
//! Safety does not depend on this: any work that is unfinished at a timeout is left as a crash would
//! leave it.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use emberfs_shm::now;
use emberfs_types::{Instant, NodeId, ShardId, TIMING, VolumeId, WAIT_MAX};

use crate::core::Common;
use crate::core::shard::Shard;

pub const CHECK_EVERY: Duration = Duration::from_millis(5);
/// How long a node stays after it has finished, for peers that need its vote or acknowledgement.
const GRACE_PERIOD: Duration = Duration::from_millis(100);
/// How long processes have to release their locks. Those that ask for a lock meanwhile must wait.
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);
/// How often handovers are ordered again, since a volume that is changing its copies refuses one.
const HANDOVER_RETRY: Duration = Duration::from_millis(200);
const TIMEOUT: Duration = Duration::from_secs(2);

/// How long a node stays after a successor's claim, to tell it of its callbacks. That takes five round trips.
const SUCCESSOR_TIMEOUT: Duration = Duration::from_millis(1500);

/// How long a stop waits for a takeover, and then for the calls that were queued behind that.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(4);
const QUEUE_PERIOD: Duration = Duration::from_millis(500);

/// A stop that stays for a takeover or a recall ends this long after it first left a call for the next daemon.
/// That daemon must start within `WAIT_MAX` of then, to answer those calls in time and to keep the node's locks.
const STOP_MAX: Duration = TIMING.stop_max();

/// An order to stop, which has not been acted on.
pub struct StopOrder {
    given: Instant,
    not_before: Instant,
}

impl StopOrder {
    pub(in crate::core) fn new() -> Self {
        Self { given: now(), not_before: now() }
    }

    pub(in crate::core) fn is_due(&mut self, common: &Common) -> bool {
        if is_amid_takeover(common) {
            self.not_before = now() + QUEUE_PERIOD;
        }
        let age = now() - self.given;
        // A late call may have further steps, so the next daemon's calls would be charged for its wait.
        let has_earlier_call = || {
            common.node_state.waiting_since(now()).is_some_and(|began| began < self.given)
                || common
                    .mailboxes
                    .ask_all(move |it| it.engine().has_call_as_old_as(age))
                    .contains(&true)
        };
        age >= WAIT_MAX || (now() >= self.not_before && !has_earlier_call())
    }
}

fn is_amid_takeover(common: &Common) -> bool {
    emberfs_engine::Engine::stays_for_takeover(|test| {
        common.mailboxes.ask_all(move |it| test(it.engine())).contains(&true)
    })
}

/// Keeps a stopping node for a takeover. If it left, its next daemon could not vote for a lease term. If it
/// won and then left, the others would have to wait out its lease.
#[derive(Default)]
struct LateTakeover {
    noticed: Option<Instant>,
    stays_until: Instant,
}

impl LateTakeover {
    fn observe(&mut self, is_under_way: bool, now: Instant) {
        self.noticed = is_under_way.then(|| self.noticed.unwrap_or(now));
        // The election of a planned handover is over sooner.
        if self.noticed.is_some_and(|noticed| now - noticed >= HANDOVER_RETRY) {
            self.stays_until = now + QUEUE_PERIOD;
        }
    }

    /// Whether a node that has accepted no call since it `began` to leave must stay.
    fn keeps_node(&self, began: Instant, now: Instant) -> bool {
        now < self.stays_until.min(began + TAKEOVER_TIMEOUT)
    }

    /// Whether it has held up a node for longer than a planned handover would, since that `began` to leave.
    fn holds_up(&self, began: Instant, now: Instant) -> bool {
        self.noticed.is_some_and(|noticed| now - noticed.max(began) >= HANDOVER_RETRY)
    }
}

pub struct Stopping {
    /// When the oldest system call began that may have been left for the next daemon.
    since: Instant,
    /// When the present phase began.
    began: Instant,
    last_busy: Instant,
    last_ordered: Instant,
    /// Volumes that their successors have yet to claim, or `None` while the node waits for locks.
    leaving: Option<Vec<VolumeId>>,
    /// Those that they have claimed, and when this node saw that.
    claimed: Vec<(VolumeId, Instant)>,
    takeover: LateTakeover,
    /// Until when a handover that has waited for a silent lease holder may overrun [`TIMEOUT`].
    recall_until: Instant,
    is_index_damaged: bool,
}

impl Stopping {
    pub(in crate::core) fn begin(common: &Common) -> Self {
        tracing::info!("stopping");
        common.mailboxes.ask_all(Shard::begin_stopping);
        Self {
            since: now(),
            began: now(),
            last_busy: now(),
            last_ordered: now(),
            leaving: None,
            claimed: Vec::new(),
            takeover: LateTakeover::default(),
            recall_until: Instant::default(),
            is_index_damaged: false,
        }
    }

    pub(in crate::core) fn has_finished(&mut self, me: NodeId, common: &Common) -> bool {
        let Common { mailboxes, mount, .. } = common;
        self.takeover.observe(is_amid_takeover(common), now());
        self.is_index_damaged = common.is_store_damaged.load(Relaxed);
        let is_last_look = self.may_leave(now());
        let Some(leaving) = &mut self.leaving else {
            let has_locks = mailboxes.ask_all(|it| it.engine().has_locks()).contains(&true);
            if !has_locks || now() - self.began >= LOCK_TIMEOUT {
                mount.stop_serving();
                let leaving = mailboxes.ask_all(|shard| {
                    shard.library().stop();
                    shard.withdraw_lock_waits();
                    shard.engine().hand_over_all()
                });
                (self.began, self.last_busy, self.leaving) = (now(), now(), Some(leaving.concat()));
                self.last_ordered = now();
            }
            return false;
        };
        leaving.retain(|&volume| {
            let placement =
                mailboxes.ask(ShardId::of(volume), move |it| it.engine().placement(volume));
            let is_ours = placement.is_some_and(|placement| placement.primary == me);
            self.claimed.extend((!is_ours).then(|| (volume, now())));
            is_ours
        });
        self.claimed.retain(|&(volume, at)| {
            now() - at < SUCCESSOR_TIMEOUT
                && mailboxes.ask(ShardId::of(volume), move |it| it.engine().owes_callbacks(volume))
        });
        // The node may also have won an election since the last order.
        if is_last_look || now() - self.last_ordered >= HANDOVER_RETRY {
            self.last_ordered = now();
            // A handover is abandoned if its successor begins to stop too, and there may be no other.
            leaving.retain(|&volume| {
                !mailboxes.ask(ShardId::of(volume), move |it| it.engine().keeps_volume(volume))
            });
            mailboxes.ask_all(Shard::withdraw_lock_waits);
            leaving.extend(mailboxes.ask_all(|shard| shard.engine().hand_over_all()).concat());
            leaving.sort_unstable();
            leaving.dedup();
        }
        self.observe_wait(common.node_state.waiting_since(now()));
        let settled = mailboxes.ask_all(|it| it.engine().is_settled() && it.library().is_settled());
        let now = now();
        if settled.contains(&false) || mount.session().owes_answers() || self.is_handing_over() {
            self.last_busy = now;
        }
        if !self.claimed.is_empty() && !self.is_index_damaged {
            self.last_busy = now;
            self.recall_until =
                (now + GRACE_PERIOD).min(self.since + STOP_MAX).max(self.recall_until);
        }
        self.observe_recalls(now, |time_left| {
            mailboxes.ask_all(move |it| it.engine().stays_for_recall(time_left)).contains(&true)
        });
        let has_finished = is_last_look && self.may_leave(now);
        if has_finished {
            common.record_wait(Some(self.since));
        }
        has_finished
    }

    /// Notes when the oldest late system call `began`. Its next request will be left for the next daemon, and
    /// the engines forget it soon after its last one has been answered.
    fn observe_wait(&mut self, began: Option<Instant>) {
        self.since = began.map_or(self.since, |began| began.min(self.since));
    }

    /// `ends_within` says whether a recall from a silent node will end in the given time.
    fn observe_recalls(&mut self, now: Instant, ends_within: impl FnOnce(Duration) -> bool) {
        if ends_within(STOP_MAX.saturating_sub(now - self.since + GRACE_PERIOD)) {
            self.recall_until = (now + QUEUE_PERIOD).min(self.since + STOP_MAX);
        }
    }

    fn is_handing_over(&self) -> bool {
        self.leaving.as_ref().is_some_and(|it| !it.is_empty())
    }

    fn may_leave(&self, now: Instant) -> bool {
        let is_done = now - self.last_busy >= GRACE_PERIOD
            || now >= self.recall_until.max(self.began + TIMEOUT);
        if self.is_index_damaged {
            // Its next daemon can vote a lease term after it has started, so that must be soon.
            is_done || (self.takeover.holds_up(self.began, now) && !self.is_handing_over())
        } else {
            is_done && !(self.takeover.keeps_node(self.began, now) && now - self.since < STOP_MAX)
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn after_lock_wait(lock_wait: Duration) -> Stopping {
        let began = Instant(0) + lock_wait;
        Stopping {
            since: Instant(0),
            began,
            last_busy: began,
            claimed: Vec::new(),
            last_ordered: began,
            leaving: Some(Vec::new()),
            takeover: LateTakeover::default(),
            recall_until: Instant::default(),
            is_index_damaged: false,
        }
    }

    /// After how many milliseconds a node leaves, if its calls wait for a takeover during this time.
    fn leaves_after(takeover: Range<u64>) -> Option<u64> {
        leaves_after_lock_wait(Duration::ZERO, takeover)
    }

    /// The same, counted from the end of a wait for the node's processes to release their locks.
    fn leaves_after_lock_wait(lock_wait: Duration, takeover: Range<u64>) -> Option<u64> {
        leaves(after_lock_wait(lock_wait), takeover)
    }

    fn leaves(mut stopping: Stopping, takeover: Range<u64>) -> Option<u64> {
        let began = stopping.began;
        (0..10_000).find(|&ms| {
            let now = began + Duration::from_millis(ms);
            stopping.takeover.observe(takeover.contains(&ms), now);
            if ms < takeover.end {
                stopping.last_busy = now;
            }
            stopping.may_leave(now)
        })
    }

    #[test]
    fn a_stopping_node_stays_for_a_takeover_and_has_time_to_hand_over_what_it_has_won() {
        for end in [1000, 1990, 3100] {
            assert_eq!(leaves_after(300..end), Some(end + 499));
        }
    }

    #[test]
    fn neither_a_handover_nor_a_takeover_that_is_stuck_keeps_a_stopping_node_for_long() {
        assert_eq!(leaves_after(0..20), Some(119));
        assert_eq!(leaves_after(300..10_000), Some(4000));
    }

    #[test]
    fn a_node_with_a_damaged_index_stays_for_its_handovers_and_for_no_takeover() {
        let damaged = |leaving| Stopping {
            is_index_damaged: true,
            leaving: Some(leaving),
            ..after_lock_wait(Duration::ZERO)
        };
        assert_eq!(leaves(damaged(Vec::new()), 0..3000), Some(200));
        assert_eq!(leaves(damaged(vec![VolumeId(1)]), 0..1000), Some(1099));
        assert_eq!(leaves(damaged(vec![VolumeId(1)]), 0..3000), Some(2000));
    }

    #[test]
    fn the_wait_for_locks_counts_against_the_stay_for_a_takeover() {
        assert_eq!(leaves_after_lock_wait(LOCK_TIMEOUT, 0..10_000), Some(3200));
        assert_eq!(leaves_after_lock_wait(LOCK_TIMEOUT, 0..2100), Some(2599));
    }

    #[test]
    fn a_call_that_began_before_the_stop_has_its_wait_counted_against_the_stay_for_a_takeover() {
        let began = Instant(0) + Duration::from_millis(1300);
        let mut stopping = Stopping { since: began, ..after_lock_wait(began - Instant(0)) };
        let left = (0..10_000).find(|&ms| {
            let now = began + Duration::from_millis(ms);
            stopping.takeover.observe(true, now);
            stopping.observe_wait((ms < 1000).then_some(Instant(0)));
            stopping.last_busy = now;
            stopping.may_leave(now)
        });
        assert_eq!((left, stopping.since), (Some(2900), Instant(0)));
    }

    /// When a node leaves whose handover waits for a silent holder until `expiry`, and is over at `end`.
    fn leaves_after_recall(lock_wait: Duration, expiry: u64, end: u64) -> Option<u64> {
        let mut stopping = after_lock_wait(lock_wait);
        (0..10_000).find(|&ms| {
            let now = stopping.began + Duration::from_millis(ms);
            if ms <= end {
                stopping.last_busy = now;
            }
            stopping.observe_recalls(now, |time_left| {
                ms < expiry && Duration::from_millis(expiry - ms) <= time_left
            });
            stopping.may_leave(now)
        })
    }

    #[test]
    fn a_stopping_primary_stays_until_a_silent_holders_lease_has_expired_and_it_has_handed_over() {
        for lock_wait in [Duration::ZERO, LOCK_TIMEOUT] {
            for expiry in [500, 1990, 2900, 3000] {
                assert_eq!(leaves_after_recall(lock_wait, expiry, expiry + 20), Some(expiry + 120));
            }
        }
    }

    #[test]
    fn a_recall_keeps_no_node_beyond_the_limit_of_a_stop_nor_at_all_if_it_would_end_too_late() {
        assert_eq!(leaves_after_recall(Duration::ZERO, 3000, 10_000), Some(3499));
        assert_eq!(leaves_after_recall(LOCK_TIMEOUT, 3000, 10_000), Some(3200));
        assert_eq!(leaves_after_recall(LOCK_TIMEOUT, 3150, 3170), Some(2000));
    }
}
