//! What a node tells the primary about a session that it replaces, since the replacement releases that session's locks.
//!
//! Each session records the id of the recovery table that tracks it, so a primary can tell when a node has
//! forgotten one.

use emberfs_types::{Instant, RecoveryTable, VolumeId};

use super::Writers;
use crate::message::Past;

impl<L: RecoveryTable> Writers<L> {
    /// Takes a time by which the earlier daemon had ended, and the id of the recovery table.
    pub fn note_start(&mut self, started: Instant, table_id: u64) {
        self.table_id = table_id;
        self.date_summary(started);
        self.date_told_takers(started);
    }

    /// What a volume's primary must know before it replaces this node's session.
    pub fn past(&self, volume: VolumeId) -> Past {
        let has_lost_writes = self.has_lost_leased(volume);
        Past { table_id: self.table_id, has_lost_writes }
    }
}
