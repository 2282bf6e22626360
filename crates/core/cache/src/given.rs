//! What the node has just given a process, so that it need not make the same entries again.
//!
//! A delivery misses four names in one directory, and locks, unlocks and syncs files that it has just heard
//! of. A mistake here only leaves an entry out, and so costs a miss.

use std::hash::BuildHasher;
use std::time::Duration;

use emberfs_types::Instant;
use rustc_hash::FxBuildHasher;

use crate::entry::Key;
use crate::{Generations, Validity};

const KEPT: usize = 16;
/// All is forgotten after so long, or after so many entries, since the process may have dropped a batch or
/// evicted an entry.
const TRUSTED_FOR: Duration = Duration::from_millis(10);
const ENTRIES_MAX: usize = 128;

/// The last few entries of one channel that are likely to be made again.
#[derive(Default)]
pub struct Given {
    /// Each with the hash of its key, oldest first.
    entries: Vec<(u64, Validity)>,
    count: usize,
    until: Instant,
}

impl Given {
    /// Forgets what the process may no longer have. This must come before each batch.
    pub(crate) fn expire(&mut self, now: Instant) {
        if now >= self.until || self.count >= ENTRIES_MAX {
            self.entries.clear();
            (self.count, self.until) = (0, now + TRUSTED_FOR);
        }
    }

    pub(crate) const fn count_entry(&mut self) {
        self.count += 1;
    }

    pub(crate) fn insert(&mut self, key: Key<'_>, validity: Validity) {
        let hash = FxBuildHasher.hash_one(key);
        self.entries.retain(|it| it.0 != hash);
        if self.entries.len() == KEPT {
            self.entries.remove(0);
        }
        self.entries.push((hash, validity));
    }

    pub(crate) fn holds(&self, key: Key<'_>, generations: &Generations) -> bool {
        let hash = FxBuildHasher.hash_one(key);
        self.entries.iter().any(|it| it.0 == hash && it.1.holds(generations.counters(), self.until))
    }
}
