//! Keeps the records in a node's memory within one budget, which is the size of its journal.
//!
//! The journal's own limit is not enough. A primary's tail keeps each undigested change a second time, in
//! a form that is ten times the size of a small record. And the history for other copies comes on top of the
//! undigested records. So all are counted here (`journal/one-budget-for-the-disk.md`):
//!
//! - History gets what the undigested records leave. Together they still reach a journal back.
//! - Writers are slowed as the undigested records use up the budget. They are never stopped for it.
//!
//! Only committed records count, since digestion alone frees those. A volume that cannot commit slows no other.

use emberfs_types::Index;

use crate::context::{Context, Cx};
use crate::copy::VolumeCopy;

/// What a record costs its primary's tail. It is about this for a new file's, and a third for an append's.
const TAIL_BYTES: u64 = 1536;

/// A small journal slows its writers soon enough by itself.
const PACED_MIN: u64 = 64 << 20;

/// A copy's figures are rounded down to this, so that one that keeps up never touches the node's sums.
const GRAIN: u64 = 128 << 10;

/// History keeps this share of the budget in any case, for a replica that is only a little behind.
const HISTORY_SHARE_MIN: u64 = 4;

/// The memory of committed records that wait for digestion.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Undigested {
    pub weight: u64,
    pub tails: u64,
}

impl VolumeCopy {
    pub fn count_undigested(&mut self, cx: &Cx<'_>) {
        let (after, through) = (self.area.digested, self.committed.get().min(self.log.written()));
        let Index(last_in_tail) = if self.serving().is_some() { through } else { after };
        let [weight, tails] =
            [self.log.weight(after, through), last_in_tail.saturating_sub(after.0) * TAIL_BYTES]
                .map(|bytes| bytes - bytes % GRAIN);
        let new = Undigested { weight, tails };
        cx.totals.replace_undigested(std::mem::replace(&mut self.undigested, new), new);
    }
}

impl<J: ?Sized> Context<J> {
    /// The share of the budget that undigested records take.
    pub fn memory_fill(&self) -> f64 {
        let Undigested { weight, tails } = self.totals.undigested();
        (weight + tails) as f64 / PACED_MIN.max(self.config.log_bytes as u64) as f64
    }

    /// The weight that the node's history may have.
    pub fn history_budget(&self) -> u64 {
        let budget = self.config.log_bytes as u64;
        budget.saturating_sub(self.totals.undigested().weight).max(budget / HISTORY_SHARE_MIN)
    }
}
