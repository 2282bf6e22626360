//! Stores the heads of each lock's [family](crate::callers), so that the next daemon has the same family.
//!
//! A lock's entry names its taker, and an inspection can find whoever still has its open file. Nothing but an entry
//! of its own tells of any other head, or of the end of a head's part. A head's entry is written before its close
//! is answered. What else it says may be out of date, which can only cause a needless error.
//!
//! A head with the default id stands for those that found no room, or could not be marked. The next daemon then takes every
//! process that was born under the lock, and before itself, for a member.

use std::collections::{BTreeMap, BTreeSet};

use emberfs_types::{Instant, ProcessId, RecoveryTable, Version, VolumeId};

use super::{Locker, RecoveryEntry, Scope, Slot, Writers};
use crate::callers::{Head, Taken};

/// The most heads that a shard stores. That is a sixteenth of the table, so open files and locks keep their room.
const HEADS_MAX: usize = 32_768;

#[derive(Default)]
pub(super) struct StoredHeads {
    /// By the time at which their lock was taken, and by process.
    by_lock: BTreeMap<Instant, BTreeMap<ProcessId, (Head, Slot)>>,
    /// The heads that left in doubt, with when they did, until a renewal of the lock's volume reaches past that.
    in_doubt: BTreeMap<VolumeId, Vec<(Instant, Locker, ProcessId)>>,
    /// The locks whose unknown head has found no room either, and so is in the [summary](super::overflow).
    summarized: BTreeMap<Instant, Scope>,
    last_taken: Instant,
}

impl StoredHeads {
    pub fn processes(&self) -> impl Iterator<Item = ProcessId> {
        self.by_lock.values().flat_map(|it| it.keys().copied()).filter(|it| it.pid != 0)
    }

    /// Dates a new lock. No two of a shard's get the same time.
    pub fn date_lock(&mut self, now: Instant) -> Instant {
        self.last_taken = now.max(Instant(self.last_taken.0 + 1));
        self.last_taken
    }
}

impl<L: RecoveryTable> Writers<L> {
    /// Brings the entries of a lock's heads up to date.
    pub(super) fn store_heads(
        &mut self,
        volume: VolumeId,
        locker @ Locker { family, taken, .. }: Locker,
    ) {
        let heads = self.callers.heads_to_store(family);
        if let Some(stored) = self.heads.by_lock.get_mut(&taken.at) {
            let is_gone = |it: &ProcessId, _: &mut _| {
                it.pid != 0 && heads.binary_search_by_key(it, |it| it.process).is_err()
            };
            let gone: Vec<_> = stored.extract_if(.., is_gone).map(|it| it.1.1).collect();
            self.free(gone);
        }
        for head in heads {
            self.put_head(volume, taken, head);
        }
        self.store_if_untraced(volume, locker);
    }

    /// The same for one head, at a cost that does not grow with the family. A head that the family has dropped
    /// keeps its entry until there are many such.
    pub(super) fn store_head(&mut self, volume: VolumeId, locker: Locker, process: ProcessId) {
        let (head, count) = self.callers.head_to_store(locker.family, process);
        if let Some(left) = head.and_then(|it| it.left_in_doubt) {
            self.heads.in_doubt.entry(volume).or_default().push((left, locker, process));
        }
        if self
            .heads
            .by_lock
            .get(&locker.taken.at)
            .is_some_and(|it| it.len() > count + count / 8 + 1)
        {
            self.store_heads(volume, locker);
        } else if let Some(head) = head {
            self.put_head(volume, locker.taken, head);
        }
        self.store_if_untraced(volume, locker);
    }

    pub(super) fn store_if_untraced(&mut self, volume: VolumeId, locker: Locker) {
        if self.callers.is_untraced(locker.family) {
            self.put_unknown_head(volume, locker.taken);
        }
    }

    fn put_unknown_head(&mut self, volume: VolumeId, taken: Taken) {
        let head = Head { is_done: true, ..Head::default() };
        if self.heads.by_lock.get(&taken.at).is_some_and(|it| it.contains_key(&head.process)) {
            return;
        }
        let Some(slot) = self.reserve() else {
            let scope = Scope::Process(ProcessId { pid: 0, started: taken.at.0 }, volume);
            self.heads.summarized.insert(taken.at, scope);
            return self.add_to_summary(scope, self.callers.newest());
        };
        tracing::warn!(
            user = taken.user,
            "cannot follow all who share a lock, so younger processes can get EIO if it is lost"
        );
        self.put(&slot, &RecoveryEntry::Head(volume, taken.at, head));
        self.track_head(taken.at, head, slot);
    }

    /// Takes a renewal, which has `proven` that the volume's locks were held before then. The next daemon would
    /// not know that, so this frees the heads that left in doubt in their entries too.
    pub fn renew_session(&mut self, volume: VolumeId, until: Instant, proven: Instant) {
        self.callers.renew_session(volume, until, proven);
        for head @ (left, locker, process) in
            self.heads.in_doubt.remove(&volume).unwrap_or_default()
        {
            if left >= proven {
                self.heads.in_doubt.entry(volume).or_default().push(head);
            } else if self.callers.clear_doubt(locker.family, process, left) {
                self.store_head(volume, locker, process);
            }
        }
    }

    fn put_head(&mut self, volume: VolumeId, taken: Taken, head: Head) {
        let stored = self.heads.by_lock.get(&taken.at).and_then(|it| it.get(&head.process));
        if stored.is_some_and(|it| it.0 == head) {
            return;
        }
        let count = || self.heads.by_lock.values().map(BTreeMap::len).sum::<usize>();
        let has_room = stored.is_some() || count() < HEADS_MAX;
        let user = taken.user.unwrap_or_default();
        let slot = has_room.then(|| self.reserve_for_lock(user)).flatten();
        // One that left a lock which had lapsed can be older than that, so no other entry stands for it.
        let is_late = head.left_in_doubt.is_some() && head.ranks.until.is_some();
        if let Some(slot) = slot.or_else(|| is_late.then(|| self.reserve())?) {
            let entry = RecoveryEntry::Head(volume, taken.at, head);
            if self.version >= Version::V6 {
                self.put_with(&slot, &entry, head.left_in_doubt);
            } else {
                self.put(&slot, &entry);
            }
            self.track_head(taken.at, head, slot);
        } else {
            self.put_unknown_head(volume, taken);
        }
    }

    /// Clears the entries of the heads of the lock that was `taken` at this time.
    pub(super) fn clear_heads(&mut self, taken: Instant) {
        if let Some(scope) = self.heads.summarized.remove(&taken) {
            self.remove_from_summary(scope);
        }
        let stored = self.heads.by_lock.remove(&taken).unwrap_or_default();
        self.free(stored.into_values().map(|it| it.1));
    }

    /// Takes an earlier daemon's entry. Without a `suffix`, nothing shows that the lock was still held when the head left.
    pub(super) fn recover_head(&mut self, taken: Instant, head: Head, suffix: &[u8], slot: Slot) {
        let (mut head, stored) = (head, postcard::from_bytes(suffix).ok());
        // The engine is told the version only later, and recovery can rewrite the entry.
        self.version = if stored.is_some() { self.version.max(Version::V6) } else { self.version };
        head.left_in_doubt = stored.unwrap_or(Some(head.until).filter(|&it| it < Instant::NEVER));
        self.track_head(taken, head, slot);
    }

    /// Notes a head's entry, and clears any other. If an earlier daemon left two, it had not answered the later close.
    fn track_head(&mut self, taken: Instant, head: Head, slot: Slot) {
        let twin = self.heads.by_lock.entry(taken).or_default().insert(head.process, (head, slot));
        self.free(twin.map(|it| it.1));
    }

    /// Clears an earlier daemon's entries, except for the locks that were `taken` at these times.
    pub(super) fn retain_heads(&mut self, taken: &BTreeSet<Instant>) {
        let spare = self.heads.by_lock.extract_if(.., |at, _| !taken.contains(at));
        let slots: Vec<_> = spare.flat_map(|it| it.1.into_values()).map(|it| it.1).collect();
        self.free(slots);
    }

    /// Gives a new family the heads that an earlier daemon has stored for its lock.
    pub(super) fn recall_heads(&self, Locker { family, taken, .. }: Locker) {
        for (head, _) in self.heads.by_lock.get(&taken.at).into_iter().flat_map(|it| it.values()) {
            if head.process.pid == 0 {
                self.callers.note_untraced(family, self.now);
            } else {
                self.callers.recall_head(family, *head);
            }
        }
    }

    /// Takes the opener of an earlier daemon's shared lock for a head until now, unless it has been seen to close the file.
    pub(super) fn recall_opener(&self, locker: Locker) {
        let opener = locker.handle.filter(|_| !locker.is_own).and_then(|it| self.opener(it));
        let stored = self.heads.by_lock.get(&locker.taken.at);
        let is_unseen =
            |it: &_| Some(*it) != locker.process && stored.is_none_or(|all| !all.contains_key(it));
        if let Some(opener) = opener.filter(is_unseen) {
            let head = Head { until: self.now, is_opener: true, ..Head::new(opener) };
            self.callers.recall_head(locker.family, head);
        }
    }
}
