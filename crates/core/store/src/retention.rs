//! Decides how much of each copy's [change log](crate::changes) is kept.
//!
//! A log always has the latest records, as many as fit in the copy's share of a fixed room. They serve a
//! copy that returns with less than it had acknowledged. While another copy is behind, the log also has
//! what that copy lacks, and the oldest part of a long log is then summarized.

use std::collections::BTreeMap;

use emberfs_types::{Damage, Index, VolumeId};

use crate::{Batch, View, changes};

/// What a record takes in the log, roughly.
const RECORD_BYTES: u64 = 100;

/// For a copy that is behind, a log names the exact keys of this many times its usual share of records,
/// within the limits that follow.
const SHARES_WHILE_BEHIND: u64 = 4;
const EXACT_RECORDS_MIN: u64 = 1 << 19;
const EXACT_RECORDS_MAX: u64 = 1 << 22;

/// The most records that are trimmed, or summarized, in one step. Both read old rows on the thread that
/// digests, so they should be neither frequent nor long.
const TRIM_STEP_MAX: u64 = 512;
const SUMMARY_STEP_MAX: u64 = 1 << 15;

pub struct Retention {
    /// How many records all logs together keep while no copy is behind.
    records: u64,
    exact_records_min: u64,
    /// For each copy, an index up to which its log has been trimmed. Without it, every trim would scan
    /// the tombstones of those before it.
    trimmed: BTreeMap<VolumeId, Index>,
}

/// What one digest does to the old rows of a log.
pub struct Cut {
    volume: VolumeId,
    /// The last record before the digest.
    known: Index,
    trimmed: Index,
    /// The log needs the records after this one.
    start: Index,
    exact_records: u64,
}

impl Default for Retention {
    fn default() -> Self {
        Self { records: 0, exact_records_min: EXACT_RECORDS_MIN, trimmed: BTreeMap::new() }
    }
}

impl Retention {
    pub fn set_bytes(&mut self, bytes: u64) {
        self.records = bytes / RECORD_BYTES;
    }

    pub fn set_exact_records(&mut self, records: u64) {
        self.exact_records_min = records.max(1);
    }

    /// Plans for a digest of the records after `known`, on a node with so many `copies`. Another node's
    /// copy may have only the records up to `behind`. Without that, the whole log is dropped.
    pub fn cut(&self, volume: VolumeId, copies: usize, known: Index, behind: Option<Index>) -> Cut {
        let share = (self.records / copies.max(1) as u64).min(EXACT_RECORDS_MAX);
        let step = share.div_ceil(16).min(TRIM_STEP_MAX);
        let steps = known.0.saturating_sub(share).checked_div(step);
        let share_start = Index(steps.map_or(u64::MAX, |steps| steps * step));
        Cut {
            volume,
            known,
            trimmed: self.trimmed.get(&volume).copied().unwrap_or_default(),
            start: behind.map_or(Index(u64::MAX), |behind| behind.min(share_start)),
            exact_records: (SHARES_WHILE_BEHIND * share)
                .min(EXACT_RECORDS_MAX)
                .max(self.exact_records_min),
        }
    }

    /// Notes that the batch with this cut has been committed.
    pub fn note(&mut self, cut: &Cut) {
        self.trimmed.insert(cut.volume, cut.trims_through());
    }

    /// Notes that a copy starts again from nothing.
    pub fn forget(&mut self, volume: VolumeId) {
        self.trimmed.remove(&volume);
    }
}

impl Cut {
    /// The digest logs the records after this one.
    pub fn logs_after(&self) -> Index {
        self.known.max(self.start)
    }

    /// Adds the cut to the batch of a digest that ends at `digested`.
    pub fn apply(
        &self,
        view: &impl View,
        batch: &mut impl Batch,
        digested: Index,
    ) -> Result<(), Damage> {
        changes::trim(view, batch, self.volume, self.trimmed, self.trims_through())?;
        let step = self.exact_records.div_ceil(16).min(SUMMARY_STEP_MAX);
        if digested.0 / step > self.known.0 / step {
            let through = Index(self.known.0.saturating_sub(self.exact_records));
            changes::summarize(view, batch, self.volume, self.trims_through(), through)?;
        }
        Ok(())
    }

    fn trims_through(&self) -> Index {
        self.trimmed.max(self.known.min(self.start))
    }
}
