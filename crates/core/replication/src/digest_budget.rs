//! Divides one budget among the digests that a node's volumes have queued.
//!
//! The shared area takes digests in turn, and a checkpoint waits behind them. The journal is a ring, so it frees
//! nothing until every volume has had its turn. If each could queue a whole batch, a node with many volumes would
//! digest its whole journal before it freed a byte (`journal/one-budget-for-the-disk.md`).
//!
//! So the volumes that have a digest queued share one batch's weight equally, and a light volume gets all that
//! it needs. The one with the oldest record gets more, because that record holds up the ring.

use std::collections::BTreeSet;

use emberfs_types::{Instant, VolumeId};

/// A smaller batch would cost more than its records do.
const SHARE_MIN: u64 = 32 << 10;

/// The digests that the shared area has not reported, by when their first records arrived.
#[derive(Debug, Default)]
pub(crate) struct DigestBudget(BTreeSet<(Instant, VolumeId)>);

impl DigestBudget {
    /// Notes a digest whose first record has `arrived`, and returns its share of `budget`.
    pub fn begin(&mut self, volume: VolumeId, arrived: Instant, budget: u64) -> u64 {
        self.0.insert((arrived, volume));
        let is_oldest = self.0.first() == Some(&(arrived, volume));
        let shares = if is_oldest { self.0.len().min(2) } else { self.0.len() };
        (budget / shares as u64).max(SHARE_MIN.min(budget))
    }

    pub fn end(&mut self, volume: VolumeId, arrived: Instant) {
        self.0.remove(&(arrived, volume));
    }
}

#[test]
fn a_lone_volume_has_the_whole_budget_and_the_oldest_of_many_has_half() {
    const BUDGET: u64 = 8 << 20;
    let mut queued = DigestBudget::default();
    let mut begin = |volume, arrived| queued.begin(VolumeId(volume), Instant(arrived), BUDGET);
    assert_eq!([1, 2, 3, 4].map(|it| BUDGET / begin(it, 10 + u64::from(it))), [1, 2, 3, 4]);
    assert_eq!(begin(5, 10), BUDGET / 2);
    assert_eq!((6..1000).map(|it| begin(it, 20)).min(), Some(SHARE_MIN));
}
