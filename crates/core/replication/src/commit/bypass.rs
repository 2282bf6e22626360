//! Commits records when the journals have no space for them, which avoids a deadlock (R1, R4).
//!
//! Only a commit frees a record's journal space, and a commit needs space on a second copy.
//! Journals that are full of different volumes' records could therefore wait for each other for
//! ever. Two rules ensure that no step toward a commit needs ordinary journal space:
//!
//! - A new primary has all its records on disk. During an election a copy drops the records that
//!   found no space, which it has never acknowledged. The journal reserves space for seals and
//!   no-op records.
//! - A replica with a full journal *bypasses* it: the replica digests records straight from memory,
//!   and the next checkpoint of the shared area serves as its flush.
//!
//! Digestion cannot be undone. So a replica digests an uncommitted record only if its own flush
//! would commit that record, and only in one batch that ends in the current primary's epoch. If the
//! batch survives a crash, it is committed. If it does not, it has left no trace, because until the
//! checkpoint the copy neither sends nor receives snapshots, and does not report the batch as
//! committed. No conflicting record can win meanwhile: every quorum includes either this copy or
//! the other member of the majority, which has flushed the records. The primary may never learn of
//! the batch, so a membership change treats everything that the primary has flushed as committed.

use emberfs_types::Index;

use crate::context::Cx;
use crate::copy::VolumeCopy;
use crate::term::Role;

impl VolumeCopy {
    /// Treats the records that are durable in the shared area as flushed and committed.
    pub fn credit_checkpoint(&mut self, cx: &mut Cx<'_>) {
        // A checkpoint may be reported before the snapshot that it covers.
        let durable = self.area.durable.min(self.area.digested);
        self.committed.advance(durable, &self.log);
        self.note_checkpoint(cx, durable);
        self.log.release(cx, durable);
    }

    /// The log can never be truncated below this index.
    pub fn irrevocable(&self) -> Index {
        self.committed.get().max(self.area.offered)
    }

    /// Whether the shared area has records that only its next checkpoint will commit.
    pub fn is_ahead_of_commit(&self) -> bool {
        self.area.offered > self.committed.get()
    }

    /// During an election, drops the uncommitted records that do not fit in the journal. It also
    /// drops the fragments of an unfinished write, even committed ones, because they cannot be
    /// digested and would keep the no-op record out of the journal.
    pub fn drop_unwritten(&mut self, cx: &mut Cx<'_>) {
        if matches!(self.term.role(), Role::Waiting | Role::Candidate(_)) && self.write(cx).is_err()
        {
            let kept = self.log.written().max(self.log.boundary_at_or_before(self.irrevocable()));
            self.committed.truncate(kept, &mut self.log);
        }
    }

    /// How far beyond the commit index this copy may digest, if its journal is full.
    pub fn bypass(&self) -> Option<Index> {
        let Role::Following(following) = self.term.role() else { return None };
        let needless = self.log.written().max(self.committed.get());
        let through =
            self.log.boundary_at_or_before(Some(following.decisive()).filter(|&it| it > needless)?);
        let is_possible = through > needless
            && !self.is_ahead_of_commit()
            && self.log.is_seal_flushed()
            && self.log.is_metadata_flushed()
            && self.log.position_at(through).is_some_and(|end| end.epoch == self.term.epoch());
        is_possible.then_some(through)
    }
}
