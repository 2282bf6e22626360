//! Shortens the lease term while a takeover would be slow, so that it still ends before calls time out.
//!
//! A call that meets a takeover waits for the term, and then for about seven round trips and four flushes. Its deadline
//! allows little more than a second for those. So a node asks for shorter promises while a peer is far away or flushes
//! slowly. Each heartbeat states its term, so nobody has to agree, and nothing here affects safety.
//!
//! A short term makes a needless takeover likelier, which is the last thing that an overloaded cluster needs. So a
//! delay counts only if it is steady, as that of a queue is not, and a slow disk only if its journal has room.

use std::ops::Range;
use std::time::Duration;

use emberfs_types::{Instant, LeaseTerm, NodeId};

use crate::commit::backpressure::FILL_EASY;
use crate::context::Cx;

/// At these round trips, a takeover with the longest term would leave calls no margin. Beyond them the short term
/// could not save it either, and would hardly outlast its own renewal.
const FAR: Range<Duration> = Duration::from_millis(130)..Duration::from_millis(330);

/// The longest term while a takeover would be slow.
const SHORT_TERM: Duration = Duration::from_secs(2);

/// For this long, the slowest answer must take less than one and a half times as long as the quickest.
const STEADY_FOR: Duration = Duration::from_millis(1500);

/// How long a finding holds. It outlasts one odd answer, and the run that follows it.
const HOLD: Duration = Duration::from_secs(3);

/// The latest run of a peer's answers that have all been slow, and about equally so.
#[derive(Default)]
pub(crate) struct Distance(Option<Run>);

#[derive(Clone, Copy)]
struct Run {
    began: Instant,
    quickest: Duration,
    slowest: Duration,
}

impl Distance {
    /// Takes the answer to a heartbeat that was sent at `asked`. Returns whether the peer is far.
    fn handle_answer(&mut self, now: Instant, asked: Instant) -> bool {
        let took = now - asked;
        let longer = self.0.take().map(|run| Run {
            quickest: run.quickest.min(took),
            slowest: run.slowest.max(took),
            ..run
        });
        let steady = longer.filter(|run| 2 * run.slowest < 3 * run.quickest);
        let run = steady.unwrap_or(Run { began: now, quickest: took, slowest: took });
        self.0 = FAR.contains(&took).then_some(run);
        self.0.is_some_and(|run| now - run.began >= STEADY_FOR)
    }
}

impl Cx<'_> {
    /// Judges how slow a takeover with `node` would be, from its answer to the heartbeat that was sent at `asked`.
    pub fn foresee_takeover(&mut self, node: NodeId, asked: Instant) {
        let link = self.links.entry(node).or_default();
        let flushes_slowly = link.health.slow && link.health.fill.share() < FILL_EASY;
        let is_far = link.distance.handle_answer(self.now, asked);
        if is_far {
            self.distance = (self.now - asked, self.now + HOLD);
        }
        if is_far || flushes_slowly {
            self.short_term_until = self.now + HOLD;
        }
    }

    /// The term to ask for, if the cluster's is `term`.
    pub fn suitable_term(&self, term: LeaseTerm) -> LeaseTerm {
        let short = LeaseTerm::new(SHORT_TERM).filter(|_| self.now < self.short_term_until);
        short.map_or(term, |short| short.min(term))
    }
}

#[test]
fn a_steady_delay_is_distance_and_neither_a_queue_nor_a_pause_is() {
    let is_far = |round_trip: fn(u64) -> u64| {
        let (mut distance, at) = (Distance::default(), |it| Instant(0) + Duration::from_millis(it));
        let mut sent = (0..10_000).step_by(100);
        sent.any(|it| distance.handle_answer(at(it + round_trip(it)), at(it)))
    };
    assert!(is_far(|_| 240));
    assert!(is_far(|sent| 140 + sent / 100 % 3 * 20));
    assert!(!is_far(|_| 110) && !is_far(|_| 400));
    assert!(!is_far(|sent| 140 + sent / 100 % 4 * 30), "a queue");
    assert!(!is_far(|sent| 2500 - sent % 2500), "pauses");
}
