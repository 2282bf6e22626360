//! What a node tells the primary about a session that it replaces, since the replacement releases that session's locks.
//!
//! Each session records the id of the recovery table that tracks it, so a primary can tell when a node has
//! forgotten one.
//!
//! Version 2 has no [tags](crate::tags). There a change that relies on a lock in another volume carries a
//! deadline, and the lock's session must not be replaced before then. So the table tells a restarted daemon
//! whether any such deadline has yet to pass.

use std::collections::BTreeMap;

use emberfs_types::{Instant, LEASE_TERM, RecoveryTable, Version, VolumeId};

use super::{RecoveryEntry, Slot, Writers};
use crate::message::Past;

#[derive(Default)]
pub(super) struct PastSessions {
    table_id: u64,
    /// When every deadline that an earlier daemon gave has passed.
    earlier_until: Instant,
    /// The last deadline of the changes to each volume, and the entry that says that there is one.
    deadlines: BTreeMap<VolumeId, (Instant, Option<Slot>)>,
}

impl<L: RecoveryTable> Writers<L> {
    pub(super) fn recover_deadline(&mut self, volume: VolumeId, slot: Slot) {
        let spare = self.past.deadlines.insert(volume, (Instant::NEVER, Some(slot)));
        self.free(spare.and_then(|(_, slot)| slot));
    }

    /// Takes a time by which the earlier daemon had ended, and the id of the recovery table.
    pub fn note_start(&mut self, started: Instant, table_id: u64) {
        (self.past.earlier_until, self.past.table_id) = (started + LEASE_TERM, table_id);
        self.date_summary(started);
        for (until, _) in self.past.deadlines.values_mut() {
            *until = self.past.earlier_until;
            self.lock_holders.promise_all(*until);
        }
    }

    /// What a volume's primary must know before it replaces this node's session.
    pub fn past(&self, volume: VolumeId, version: Version, now: Instant) -> Past {
        Past {
            table_id: self.past.table_id,
            is_recent: version < Version::V3 && now < self.past.earlier_until,
            has_lost_writes: self.has_lost_leased(volume),
        }
    }

    /// Notes that a change to a volume may be made until this time, even if this daemon ends.
    pub fn record_deadline(&mut self, volume: VolumeId, until: Instant) {
        let (earlier, slot) = self.past.deadlines.remove(&volume).unwrap_or_default();
        let slot = slot.or_else(|| self.store(&RecoveryEntry::Guarded(volume)));
        self.past.deadlines.insert(volume, (until.max(earlier), slot));
    }

    pub fn forget_passed_deadlines(&mut self, now: Instant) {
        let passed = self.past.deadlines.extract_if(.., |_, (until, _)| *until <= now);
        let slots: Vec<_> = passed.filter_map(|(_, (_, slot))| slot).collect();
        self.free(slots);
    }
}
