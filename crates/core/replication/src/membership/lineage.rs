//! Tells two histories of a volume apart, although they use the same numbers for their epochs.
//!
//! If the map and two disks go back together while the true copies are down, the volume *forks*. A
//! position then no longer identifies a record. So each primary draws a random id for its epoch, and
//! sends the ids that it knows ahead of its records. A copy belongs to a fork if the primary's history
//! skips the latest epoch in which that copy saw a commit, or has another id for it. Such a copy is
//! diverged: it takes no part, is never erased, and is reported.
//!
//! The proof lasts only while the primary remembers that epoch, so the copy persists a mark. The mark
//! goes only if a primary's history turns out to include the copy, or if the copy is erased with its
//! volume. A member with the mark may still vote after a restart, until it hears from a primary.
//! Otherwise a fork that won one election would shut the true copies out for good.

use emberfs_types::{Epoch, EpochId, Index};

use crate::context::Cx;
use crate::copy::VolumeCopy;

/// Older epochs are forgotten, and a fork among them goes unnoticed.
const LINEAGE_MAX: usize = 64;

/// The ids of a volume's latest epochs, in order.
#[derive(Default)]
pub(crate) struct Lineage(pub Vec<EpochId>);

impl Lineage {
    /// Adds these ids, in place of any others for the same epochs. Returns whether that was news.
    fn adopt(&mut self, ids: &[EpochId]) -> bool {
        let others = self.0.iter().filter(|own| ids.iter().all(|it| it.epoch != own.epoch));
        let mut all: Vec<_> = others.chain(ids).copied().collect();
        all.sort_by_key(|it| it.epoch);
        all.drain(..all.len().saturating_sub(LINEAGE_MAX));
        std::mem::replace(&mut self.0, all) != self.0
    }
}

/// Whether an epoch is missing from a primary's history, or `None` if its `ids` do not show that. A
/// primary whose journal was lost may lack some of them, so only an unbroken chain from its own epoch
/// proves anything.
pub(crate) fn excludes(ids: &[EpochId], theirs: EpochId) -> Option<bool> {
    let mut epoch = ids.last()?.epoch;
    for it in ids.iter().rev() {
        if it.epoch == epoch && epoch >= theirs.epoch {
            if epoch == theirs.epoch {
                return Some(*it != theirs);
            }
            epoch = it.follows;
        }
    }
    (epoch < theirs.epoch).then_some(true)
}

impl VolumeCopy {
    /// Gives an id to the epoch that this copy has just won, before its no-op record is appended. The
    /// caller persists it.
    pub fn name_epoch(&mut self, cx: &Cx<'_>) {
        // An incarnation is random, and wins an epoch at most once.
        let id = cx.config.incarnation.0 as u32;
        let follows = self.log.last().epoch;
        self.members.lineage.0.retain(|it| it.epoch < self.term.epoch());
        self.members.lineage.adopt(&[EpochId { epoch: self.term.epoch(), follows, id }]);
    }

    /// The latest epoch of this log that has certainly committed a record, if its id is known. A primary
    /// appends nothing until its no-op record is committed, so any second record shows that too.
    pub fn established_epoch(&self) -> Option<EpochId> {
        let epoch_at = |index: u64| self.log.position_at(Index(index)).map(|it| it.epoch);
        let mut index = self.log.last().index.0;
        while index > self.committed.get().0 && epoch_at(index) != epoch_at(index - 1) {
            index -= 1;
        }
        let epoch: Epoch = epoch_at(index)?;
        self.members.lineage.0.iter().copied().find(|it| it.epoch == epoch)
    }

    /// Takes the ids from the primary that this copy follows, unless they show a fork.
    pub fn learn_lineage(&mut self, ids: &[EpochId]) {
        let verdict = self.established_epoch().and_then(|own| excludes(ids, own));
        self.set_forked(verdict.unwrap_or(self.members.has_fork_mark));
        if !self.is_forked && self.members.lineage.adopt(ids) {
            self.persist_metadata();
        }
    }

    pub fn set_forked(&mut self, is_forked: bool) {
        if std::mem::replace(&mut self.members.has_fork_mark, is_forked) != is_forked {
            self.persist_metadata();
        }
        if !std::mem::replace(&mut self.is_forked, is_forked) && is_forked {
            tracing::error!(
                volume = %self.volume,
                last = %self.log.last(),
                "this copy has confirmed writes that the volume's history lacks; keeping it unused"
            );
        }
    }
}
