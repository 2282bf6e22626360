//! Which sessions' locks a call relies on, and the [tags](crate::tags) that the node has for them.
//!
//! The route of the call's volume and the route of the lock's volume may be in different shards, so they
//! meet in the table of [`LockHolders`]. All that it knows of a session's tags ends with that session.

use std::collections::{BTreeMap, BTreeSet};

use emberfs_types::{Instant, Position, ProcessId, VolumeId};

use super::{Inspected, Loan, LockHolders, Table, all_of};
use crate::tags::{LockedFiles, Tag};

/// The sessions whose locks a call to another volume may rely on.
#[derive(Clone, Debug)]
pub(crate) struct Guard {
    process: ProcessId,
    /// The call also relies on the locks that these have taken or share.
    lenders: Vec<ProcessId>,
    /// A loss with a later number than this ends the guard for good.
    since: u64,
    /// The inspections before this [mark](LockHolders::mark_inspections) do not clear the call.
    mark: u64,
    /// Each session's volume and number.
    sessions: Vec<(VolumeId, u64)>,
}

impl Guard {
    fn takers(&self) -> impl Iterator<Item = ProcessId> {
        self.lenders.iter().copied().chain([self.process])
    }
}

/// What is known of the notes of one session.
#[derive(Default)]
pub(super) struct Tags {
    /// For each other volume: the note, its files, and the table's serial number when it was asked for.
    known: BTreeMap<VolumeId, (Position, LockedFiles, u64)>,
    /// The volumes for which a call waits for a tag.
    wanted: BTreeMap<VolumeId, LockedFiles>,
    /// The notes whose tags are on changes in doubt, until they have been revoked.
    doubted: BTreeSet<Position>,
    /// The number of the last lock that was granted ahead of its commit.
    last_unstable: u64,
}

/// What a route must ask of its primary on behalf of other routes.
#[derive(Default)]
pub(crate) struct TagRequests {
    pub wanted: BTreeMap<VolumeId, LockedFiles>,
    pub doubted: BTreeSet<Position>,
    /// The number to give to [`LockHolders::add_tag`] with each answer.
    pub asked: u64,
}

impl Table {
    fn has_lost(&self, guard: &Guard) -> bool {
        guard.takers().filter_map(|it| self.losers.get(&it)).any(|it| it.number > guard.since)
    }

    /// Whether a process shares a lock in a volume, or ended before that could be ruled out.
    fn counts_as_heir(&self, process: ProcessId, volume: VolumeId) -> bool {
        self.shares(process, volume)
            || self.inspected.get(&(process, volume)).is_some_and(|it| it.was_too_late)
    }

    /// Whether a process may have been handed a lock up to the number `last_lock`, since an inspection before `mark`.
    fn may_have_received(
        &self,
        process: ProcessId,
        volume: VolumeId,
        mark: u64,
        last_lock: u64,
    ) -> bool {
        self.inspected.get(&(process, volume)).is_some_and(|it| it.upto < mark)
            && self.shareable[&volume]
                .by_number
                .range(..=last_lock)
                .any(|it| it.1.lock.taker != Some(process))
    }

    /// The files of a volume on which a process has a lock, or may have inherited one up to the number `last_lock`.
    fn locked_files(
        &self,
        guard @ &Guard { process, mark, .. }: &Guard,
        volume: VolumeId,
        last_lock: u64,
    ) -> LockedFiles {
        let may_share = |number: u64| {
            guard.takers().any(|taker| {
                let found = self.inspected.get(&(taker, volume));
                let is_stale =
                    |it: &Inspected| taker == process && (it.upto < mark || it.was_too_late);
                found.is_some_and(|it| it.shares.contains(&number))
                    || (number <= last_lock
                        && found.is_none_or(|it| it.upto < number || is_stale(it)))
            })
        };
        let shareable = self.shareable.get(&volume).into_iter().flat_map(|it| &it.by_number);
        let shared = shareable.filter(|it| may_share(*it.0)).map(|it| it.1.lock.file.inode);
        let taken = guard.takers().filter_map(|it| self.held.get(&(it, volume)));
        LockedFiles::of(taken.flatten().copied().chain(shared))
    }

    fn held_until(&self, guard: &Guard) -> Instant {
        let until = |&(volume, session): &(VolumeId, u64)| match self.session(volume) {
            (current, until)
                if current == session
                    && !guard.takers().any(|it| self.may_share_lost(it, volume)) =>
            {
                until
            }
            _ => Instant::default(),
        };
        let until = guard.sessions.iter().map(until).min().unwrap_or(Instant::NEVER);
        if self.has_lost(guard) { Instant::default() } else { until }
    }
}

impl LockHolders {
    /// The guard of a call that is about to be sent to `volume`, if it needs one. `last_lock` is the number of
    /// the node's latest lock when the call first asked, since it cannot have inherited a later one.
    pub fn guard(
        &self,
        process: ProcessId,
        volume: VolumeId,
        is_change: bool,
        last_lock: &mut Option<u64>,
    ) -> Option<Guard> {
        self.guard_after(0, (process, Loan::default()), volume, is_change, last_lock)
    }

    /// The same for a call that the inspections before `mark` do not clear.
    pub fn guard_after(
        &self,
        mark: u64,
        (process, loan): (ProcessId, Loan),
        volume: VolumeId,
        is_change: bool,
        last_lock: &mut Option<u64>,
    ) -> Option<Guard> {
        let table = self.read();
        let last_lock = *last_lock.get_or_insert(table.serial);
        let held = table.held.range(all_of(process)).map(|(&(_, it), _)| it);
        let shared = table.shareable.keys().copied().filter(|&it| {
            !table.held.contains_key(&(process, it))
                && (table.counts_as_heir(process, it)
                    || table.has_unchecked(process, it, last_lock)
                    || table.may_have_received(process, it, mark, last_lock))
        });
        let others = held.chain(shared).filter(|&other| other != volume);
        let mut sessions: Vec<_> = others.map(|it| (it, table.session(it).0)).collect();
        for &lender in &loan.lenders {
            let held = table.held.range(all_of(lender)).map(|(&(_, it), _)| it);
            let shared = (table.shareable.keys().copied()).filter(|&it| {
                table.shares(lender, it) || table.has_unchecked(lender, it, last_lock)
            });
            for other in held.chain(shared) {
                if other != volume && sessions.iter().all(|it| it.0 != other) {
                    sessions.push((other, table.session(other).0));
                }
            }
        }
        // Another shard may have lost the lock since the change was admitted.
        let loser = table.losers.get(&process).filter(|_| is_change);
        let has_lost = loser.is_some_and(|it| !it.is_told && it.fenced_in != Some(volume))
            || table.is_lent_by_loser(&loan);
        let since = if has_lost { 0 } else { table.serial };
        let guard = Guard { process, lenders: loan.lenders, since, mark, sessions };
        (has_lost || !guard.sessions.is_empty()).then_some(guard)
    }

    /// The guard's volumes in which its process is not known to have a lock. An inspection may clear it.
    pub fn suspected(&self, guard: &Guard) -> Vec<VolumeId> {
        let (table, process) = (self.read(), guard.process);
        let volumes = guard.sessions.iter().map(|it| it.0);
        volumes
            .filter(|&it| {
                guard
                    .takers()
                    .all(|taker| !table.held.contains_key(&(taker, it)) && !table.shares(taker, it))
                    && !table.counts_as_heir(process, it)
            })
            .collect()
    }

    /// The guard's lenders that have yet to be inspected for a volume's locks up to the number `last_lock`.
    pub fn unchecked_lenders(
        &self,
        guard: &Guard,
        volume: VolumeId,
        last_lock: u64,
    ) -> Vec<ProcessId> {
        let table = self.read();
        guard
            .lenders
            .iter()
            .copied()
            .filter(|&it| table.has_unchecked(it, volume, last_lock))
            .collect()
    }

    /// Whether a process has at some time been inspected for all of these volumes' locks up to the number `last_lock`.
    pub fn was_cleared(&self, process: ProcessId, volumes: &[VolumeId], last_lock: u64) -> bool {
        let table = self.read();
        !volumes.iter().any(|&it| table.has_unchecked(process, it, last_lock))
    }

    /// Whether each of these volumes has a note for the calls to `volume`.
    pub fn have_notes(&self, volumes: &[VolumeId], volume: VolumeId) -> bool {
        let table = self.read();
        volumes.iter().all(|it| table.tags.get(it).is_some_and(|it| it.known.contains_key(&volume)))
    }

    /// Until when the guard's locks are sure to be held, by this node's clock.
    pub fn held_until(&self, guard: &Guard) -> Instant {
        self.read().held_until(guard)
    }

    /// Notes until when a guest relies on its last confirmation of a volume that it leads.
    pub fn note_trusted(&self, volume: VolumeId, until: Instant) {
        self.lock().trusted.insert(volume, until);
    }

    /// The earliest such time of the other volumes in which any process has a lock.
    pub fn others_trusted_until(&self, volume: VolumeId) -> Instant {
        let table = self.lock();
        let locked = table.held.keys().map(|it| it.1).chain(table.shareable.keys().copied());
        let until = |other| table.trusted.get(&other).copied().unwrap_or_default();
        locked.filter(|&it| it != volume).map(until).min().unwrap_or(Instant::NEVER)
    }

    /// Whether the guard's process or a lender has lost a lock since the guard was made.
    pub fn has_lost(&self, guard: &Guard) -> bool {
        self.read().has_lost(guard)
    }

    /// Notes that a lock has been granted ahead of its commit, which the tags known so far do not cover.
    pub fn note_unstable_grant(&self, volume: VolumeId) {
        let mut table = self.lock();
        table.tags.entry(volume).or_default().last_unstable = table.take_number();
    }

    /// The tags for a guarded call to `volume`. If some are missing, this notes that they are wanted, and
    /// gives the volumes whose routes must ask for them.
    pub fn tags(
        &self,
        guard: &Guard,
        volume: VolumeId,
        last_lock: u64,
    ) -> Result<Vec<Tag>, Vec<VolumeId>> {
        let mut table = self.lock();
        let (mut found, mut missing) = (Vec::new(), Vec::new());
        // The tags of a later session say nothing about the guard's locks.
        if table.held_until(guard) == Instant::default() {
            return Err(missing);
        }
        for &(other, _) in &guard.sessions {
            let files = table.locked_files(guard, other, last_lock);
            let tags = table.tags.entry(other).or_default();
            if let Some(&(note, ref noted, asked)) = tags.known.get(&volume)
                && noted.covers(&files)
                && asked >= tags.last_unstable.min(last_lock)
            {
                found.push(Tag { volume: other, note });
            } else {
                let wanted = tags.wanted.entry(volume).or_default();
                *wanted = wanted.union(&files);
                missing.push(other);
            }
        }
        if missing.is_empty() { Ok(found) } else { Err(missing) }
    }

    pub fn take_tag_requests(&self, volume: VolumeId) -> TagRequests {
        let table = &mut *self.lock();
        table.tags.get_mut(&volume).map_or_else(TagRequests::default, |tags| TagRequests {
            wanted: std::mem::take(&mut tags.wanted),
            doubted: tags.doubted.clone(),
            asked: table.serial,
        })
    }

    /// Takes a tag for the calls to `volume`.
    pub fn add_tag(&self, tag: Tag, volume: VolumeId, files: LockedFiles, asked: u64) {
        let mut table = self.lock();
        let known = table.tags.entry(tag.volume).or_default().known.entry(volume).or_default();
        // Answers can be reordered, and a note only ever gains files.
        if tag.note > known.0 || (tag.note == known.0 && files.covers(&known.1)) {
            *known = (tag.note, files, asked.max(known.2));
        }
    }

    /// Forgets tags of which `volume` has refused at least one.
    pub fn forget_tags(&self, tags: &[Tag], volume: VolumeId) {
        let mut table = self.lock();
        for tag in tags {
            if let Some(Tags { known, .. }) = table.tags.get_mut(&tag.volume)
                && known.get(&volume).is_some_and(|it| it.0 == tag.note)
            {
                known.remove(&volume);
            }
        }
    }

    /// Has the tags of a change revoked, because it will never be answered. Gives those that can still hold up
    /// an unlock. The others are of sessions that have ended, whose locks their primaries keep.
    pub fn doubt_tags(&self, guard: &Guard, mut tags: Vec<Tag>) -> Vec<Tag> {
        let mut table = self.lock();
        tags.retain(|it| guard.sessions.contains(&(it.volume, table.session(it.volume).0)));
        for tag in &tags {
            table.tags.entry(tag.volume).or_default().doubted.insert(tag.note);
        }
        tags
    }

    pub fn is_doubted(&self, tag: Tag) -> bool {
        self.read().tags.get(&tag.volume).is_some_and(|it| it.doubted.contains(&tag.note))
    }

    pub fn note_withdrawn(&self, tag: Tag) {
        if let Some(tags) = self.lock().tags.get_mut(&tag.volume) {
            tags.doubted.remove(&tag.note);
        }
    }
}
