//! Decides which of a node's requests go to the map next, and how many at once.
//!
//! An overloaded map must be able to recover, although every request that fails is made again. So
//! swaps go before reads, and the newest request goes first. The oldest would expire while it is served,
//! and then no request would ever succeed. Where the map takes batches, a node has one batch of swaps and
//! one of reads under way. The slower the map is, the larger the batches become, and the fewer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use emberfs_types::{MapRequest, Placement};

const BATCH_MAX: usize = 64;
/// How many single reads may be under way. A starting node reads the entry of every copy that it holds.
const READERS: usize = 4;
/// The pause after a failure doubles from the first of these to the second.
const BACKOFF: (Duration, Duration) = (Duration::from_millis(50), Duration::from_millis(400));

/// Requests are numbered as they come, so the lowest number has the earliest deadline.
pub(super) type RequestId = u64;

pub(super) struct Queued {
    pub id: RequestId,
    pub request: MapRequest,
    /// Whether an earlier attempt has failed, and so may have taken effect.
    pub is_in_doubt: bool,
}

#[derive(Default)]
pub(super) struct Queue {
    swaps: Lane,
    reads: Lane,
}

/// The requests of one kind.
#[derive(Default)]
struct Lane {
    waiting: BTreeMap<RequestId, Queued>,
    takes_batches: bool,
    under_way: usize,
    /// How many attempts in a row have failed as a whole.
    failures: u32,
}

impl Lane {
    fn is_ready(&self, singles_max: usize) -> bool {
        !self.waiting.is_empty()
            && self.under_way < if self.takes_batches { 1 } else { singles_max }
    }

    fn take(&mut self) -> Vec<Queued> {
        let mut volumes = BTreeSet::new();
        let newest = self.waiting.values().rev().filter(|it| volumes.insert(it.request.volume()));
        let count = if self.takes_batches { BATCH_MAX } else { 1 };
        let ids: Vec<_> = newest.take(count).map(|it| it.id).collect();
        self.under_way += 1;
        ids.iter().filter_map(|id| self.waiting.remove(id)).collect()
    }
}

impl Queue {
    pub fn use_batches(&mut self) {
        (self.reads.takes_batches, self.swaps.takes_batches) = (true, true);
    }

    fn lane(&mut self, request: &MapRequest) -> &mut Lane {
        match request {
            MapRequest::Read(_) | MapRequest::Watermark(_) => &mut self.reads,
            MapRequest::Swap { .. } => &mut self.swaps,
        }
    }

    pub fn push(&mut self, queued: Queued) {
        self.lane(&queued.request).waiting.insert(queued.id, queued);
    }

    /// Turns the waiting swaps that this entry has overtaken into reads, which is all that they would come
    /// to. Each would also cost the rest of its batch a second sending.
    pub fn note_entry(&mut self, entry: &Placement) {
        let is_overtaken = |_: &RequestId, it: &mut Queued| {
            matches!(&it.request, MapRequest::Swap { old, .. }
                if !it.is_in_doubt && old.volume == entry.volume && old.epoch < entry.epoch)
        };
        for (id, swap) in self.swaps.waiting.extract_if(.., is_overtaken) {
            self.reads
                .waiting
                .insert(id, Queued { request: MapRequest::Read(entry.volume), ..swap });
        }
    }

    pub fn remove(&mut self, id: RequestId) {
        self.swaps.waiting.remove(&id);
        self.reads.waiting.remove(&id);
    }

    pub fn is_ready(&self) -> bool {
        self.swaps.is_ready(usize::MAX) || self.reads.is_ready(READERS)
    }

    /// The next batch, which is of one kind and has each volume once. It must be given to [`Self::end`].
    pub fn take(&mut self) -> Option<Vec<Queued>> {
        if self.swaps.is_ready(usize::MAX) {
            return Some(self.swaps.take());
        }
        self.reads.is_ready(READERS).then(|| self.reads.take())
    }

    /// Counts a batch's attempt, and returns how long to pause before the next if it has failed as a whole.
    /// The pause is random, so that the nodes do not return together.
    pub fn back_off(&mut self, batch: &[Queued], has_failed: bool) -> Duration {
        let lane = self.lane(&batch[0].request);
        lane.failures = if has_failed { lane.failures.saturating_add(1) } else { 0 };
        let Some(doublings) = lane.failures.checked_sub(1) else { return Duration::ZERO };
        let longest = BACKOFF.0.saturating_mul(2u32.saturating_pow(doublings)).min(BACKOFF.1);
        rand::random_range(longest / 2..=longest)
    }

    pub fn end(&mut self, kind: &MapRequest) {
        self.lane(kind).under_way -= 1;
    }
}
