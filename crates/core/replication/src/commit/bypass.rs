//! Deciding records when the journals have no room for them (R1, R4).
//!
//! Only a commit frees a record's room, and a commit needs room on a second copy. So journals that
//! are full of different volumes' records could wait for each other for ever. They do not, because
//! no step towards a commit needs ordinary room:
//!
//! - A new primary has all its records on its disk. Between primaries a copy drops those that found
//!   no room, which it has never acknowledged, and a journal keeps room for seals and openings.
//! - A replica that has no room digests the records from memory, and the next checkpoint is its flush.
//!
//! Digestion cannot be undone. So of records that are not committed yet, a replica digests only
//! those that would be if it flushed them, in one batch that ends in its primary's epoch. If that
//! batch outlives a crash, it is committed. If not, it has left no trace: until the checkpoint the
//! copy neither exports nor imports, and does not call it committed. Nor can a rival win meanwhile,
//! since any quorum has this copy in it, or a majority's other member, which has flushed the records.
//! The primary may never hear of it, so a change of copies treats all that it has flushed as committed.

use emberfs_types::{Index, Integrity};

use crate::context::Cx;
use crate::copy::{Role, VolumeCopy};

impl VolumeCopy {
    /// What the shared area durably holds is as good as flushed, and so committed.
    pub fn credit_checkpoint(&mut self, cx: &mut Cx<'_>) {
        // A checkpoint may be reported ahead of the import that it covers.
        let durable = self.area.durable.min(self.area.digested);
        self.committed = self.committed.max(durable);
        if durable > Index(0) && self.integrity.is_complete {
            self.set_integrity(Integrity { has_checkpoint: true, ..self.integrity });
        }
        self.log.release(cx, durable);
    }

    /// The log can never be cut back beyond this.
    pub fn irrevocable(&self) -> Index {
        self.committed.max(self.area.offered)
    }

    /// Whether the shared area has records that only its next checkpoint will commit.
    pub fn is_ahead_of_commit(&self) -> bool {
        self.area.offered > self.committed
    }

    /// Between primaries, forgets the undecided records that the journal has no room for. So it does
    /// the pieces of an unfinished write, even committed ones: it could not digest those either, and
    /// they would stand before its opening.
    pub fn drop_unwritten(&mut self, cx: &mut Cx<'_>) {
        if matches!(self.role, Role::Waiting | Role::Candidate(_)) && self.write(cx).is_err() {
            let kept = self.log.written().max(self.log.stop_by(self.irrevocable()));
            self.log.truncate(kept);
            self.committed = self.committed.min(kept);
        }
    }

    /// How far beyond the commit this copy may digest, if it has to for want of room.
    pub fn bypass(&self) -> Option<Index> {
        let Role::Following(following) = &self.role else { return None };
        let needless = self.log.written().max(self.committed);
        let through = self.log.stop_by(Some(following.decisive()).filter(|&it| it > needless)?);
        let is_possible = through > needless
            && !self.is_ahead_of_commit()
            && self.log.is_seal_flushed()
            && self.log.is_metadata_flushed()
            && self.log.position_at(through).is_some_and(|end| end.epoch == self.epoch);
        is_possible.then_some(through)
    }
}
