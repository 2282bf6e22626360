//! How long a commit takes when nothing is queueing: the distance to the replicas, and a flush.

use std::time::Duration;

use emberfs_types::Instant;

/// A commit is forgotten once two further periods of this length have had one.
const PERIOD: Duration = Duration::from_secs(1);

/// The quickest of a shard's recent commits. Load and slow links delay most of them, but seldom all.
#[derive(Default)]
pub(crate) struct CommitTime {
    /// In this period, and in the one before.
    quickest: [Duration; 2],
    period_ends: Instant,
}

impl CommitTime {
    pub fn note(&mut self, took: Duration, now: Instant) {
        if now >= self.period_ends {
            (self.quickest, self.period_ends) = ([took, self.quickest[0]], now + PERIOD);
        }
        self.quickest[0] = self.quickest[0].min(took);
    }

    /// Zero until two periods have had a commit.
    pub fn get(&self) -> Duration {
        self.quickest[0].min(self.quickest[1])
    }
}

#[test]
fn slow_commits_count_only_once_two_periods_have_had_no_quick_one() {
    let (mut time, ms) = (CommitTime::default(), Duration::from_millis);
    let after =
        [(0, 9), (1000, 8), (1500, 1), (1600, 9), (2000, 7), (3000, 9)].map(|(at, took)| {
            time.note(ms(took), Instant(0) + ms(at));
            time.get().as_millis()
        });
    assert_eq!(after, [0, 8, 1, 1, 1, 7]);
}
