//! The changes in flight that rely on a lock in another volume.
//!
//! Volumes share no order, so nothing else keeps such a change from being made after its lock has been
//! taken away. Each carries a deadline, which is when the lock's session could expire, and which every
//! resend extends. A node can also end that session early by replacing it. So it replaces none until
//! the changes that rely on it are answered, are past their deadlines, or have been abandoned with
//! their own session. The recovery table tells a restarted daemon which volumes had such changes.
//! A daemon that has lost the table assumes that all had, and waits until their deadlines have passed.
//! A later daemon cannot tell that its table replaces a lost one, so each session also records the table's id.

use std::collections::{BTreeMap, BTreeSet};

use emberfs_types::{Call, Instant, LEASE_TERM, RecoveryTable, VolumeId};

use super::lock_holders::{Guard, GuardTerm};
use super::{RecoveryEntry, Slot, Writers};
use crate::message::Past;

/// A change's guard, and whether the recovery table counts it.
#[derive(Debug)]
pub(crate) struct Guarded {
    guard: Guard,
    is_recorded: bool,
}

#[derive(Default)]
pub(super) struct Guards {
    /// How many guarded changes to each volume have left this node, and the entry that says so.
    recorded: BTreeMap<VolumeId, (u32, Option<Slot>)>,
    /// The guards of the sessions that have ended here, and when their deadlines will have passed.
    stale: BTreeMap<VolumeId, (Vec<Guarded>, Instant)>,
    /// The entries that an earlier daemon left.
    earlier: BTreeMap<VolumeId, Vec<Slot>>,
    earlier_until: Instant,
    table_id: u64,
    /// If the recovery table was lost, the volumes in which this daemon has since opened a session.
    known: Option<BTreeSet<VolumeId>>,
}

impl Guards {
    pub fn begin_session(&mut self, volume: VolumeId) {
        if let Some(known) = &mut self.known {
            known.insert(volume);
        }
    }

    pub fn earlier_volumes(&self) -> impl Iterator<Item = VolumeId> {
        self.earlier.keys().copied()
    }
}

impl<L: RecoveryTable> Writers<L> {
    pub(super) fn recover_guards(&mut self, volume: VolumeId, slot: Slot) {
        self.lock_holders.count_earlier_guards(1);
        self.guards.earlier.entry(volume).or_default().push(slot);
    }

    /// Takes a time by which the earlier daemon had ended, and the id of the recovery table.
    pub fn note_start(&mut self, started: Instant, table_id: u64) {
        self.guards.earlier_until = started + LEASE_TERM;
        self.guards.table_id = table_id;
    }

    /// What a volume's primary must know before it replaces this node's session.
    pub fn past(&self, volume: VolumeId, now: Instant) -> Past {
        Past {
            table_id: self.guards.table_id,
            is_recent: now < self.guards.earlier_until,
            has_lost_writes: self.has_lost_leased(volume),
        }
    }

    /// Notes that nothing is known of what the earlier daemon had under way.
    pub fn note_lost_table(&mut self) {
        self.guards.known = Some(BTreeSet::new());
    }

    /// Whether any session that the node has with a volume is one of which it knows nothing.
    pub fn has_forgotten_session(&self, volume: VolumeId) -> bool {
        self.guards.known.as_ref().is_some_and(|known| !known.contains(&volume))
    }

    /// Whether a guarded change may still rely on the locks of such a session.
    pub fn awaits_forgotten_session(&self, volume: VolumeId, now: Instant) -> bool {
        now < self.guards.earlier_until && self.has_forgotten_session(volume)
    }

    /// The guard of a change that is about to be sent, if it needs one.
    pub fn begin_guard(&self, call: &Call) -> Option<Guarded> {
        let (process, volume) = (call.caller.process, call.file.volume);
        let guard = self.lock_holders.begin_guard(process, volume, call.op.mutates())?;
        Some(Guarded { guard, is_recorded: false })
    }

    /// Notes that a guarded change is being sent to another node, where it could outlive this daemon.
    pub fn record_guard(&mut self, volume: VolumeId, guarded: &mut Guarded) {
        if !std::mem::replace(&mut guarded.is_recorded, true) {
            let (count, slot) = self.guards.recorded.remove(&volume).unwrap_or_default();
            let slot = slot.or_else(|| self.store(&RecoveryEntry::Guarded(volume)));
            self.guards.recorded.insert(volume, (count + 1, slot));
        }
    }

    /// Until when a guarded change may be made. This asks for any inspection that could extend that.
    /// If the clock may stop, only the renewals that were sent `since` some time count.
    pub fn guarded_until(
        &mut self,
        guarded: &mut Guarded,
        may_be_gone: bool,
        now: Instant,
        since: Option<Instant>,
    ) -> GuardTerm {
        self.lock_holders.guarded_until(
            &mut guarded.guard,
            (may_be_gone, now),
            since,
            &mut self.heirs.wanted,
        )
    }

    /// Forgets a change that has been made, or never will be.
    pub fn end_guard(&mut self, volume: VolumeId, Guarded { guard, is_recorded }: Guarded) {
        self.lock_holders.end_guard(guard);
        if is_recorded {
            let (count, _) = self.guards.recorded.get_mut(&volume).expect("it has been counted");
            *count -= 1;
            if *count == 0 {
                let slot = self.guards.recorded.remove(&volume).and_then(|(_, slot)| slot);
                self.free(slot);
            }
        }
    }

    /// Keeps the guard of a change whose session has ended here, which its primary may not know yet.
    pub fn keep_guard(&mut self, volume: VolumeId, guarded: Guarded, now: Instant) {
        let (guards, until) = self.guards.stale.entry(volume).or_default();
        guards.push(guarded);
        *until = now + LEASE_TERM;
    }

    /// Whether an ended session with a volume may yet make a guarded change.
    pub fn has_stale_guards(&self, volume: VolumeId) -> bool {
        self.guards.stale.contains_key(&volume) || self.guards.earlier.contains_key(&volume)
    }

    /// Forgets the guards of a volume's ended sessions, if their deadlines have passed by `time`.
    pub fn end_stale_guards(&mut self, volume: VolumeId, time: Instant) {
        if self.guards.stale.get(&volume).is_some_and(|&(_, until)| until <= time) {
            for guarded in self.guards.stale.remove(&volume).into_iter().flat_map(|it| it.0) {
                self.end_guard(volume, guarded);
            }
        }
        if self.guards.earlier_until <= time {
            for slot in self.guards.earlier.remove(&volume).into_iter().flatten() {
                self.lock_holders.count_earlier_guards(-1);
                self.free(Some(slot));
            }
        }
    }
}
