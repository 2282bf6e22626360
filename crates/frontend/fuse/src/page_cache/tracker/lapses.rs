//! Each volume's deadline, and the restoring of its files' sizes once that has passed.
//!
//! From the deadline until its size has been restored, a file has *lapsed*. The kernel may then have an old
//! size, so the [gate](crate::page_cache::gate) holds or refuses the calls that would use it. A file without
//! pages needs no restoring if the engine can tell that the outage has not affected it.

use std::collections::BTreeSet;
use std::collections::btree_map::Entry;
use std::time::Duration;

use emberfs_host::now;
use emberfs_types::{FileId, Instant, LEASE_TERM, LeaseTerm, ShardId, VolumeId};

use super::Tracker;
use crate::page_cache::cached_files::MARGIN;
use crate::page_cache::protocol::Command;

/// How many files that nobody waits for are restored at once. More would delay the urgent ones.
const RESTORING_MAX: usize = 8;

/// A volume counts as expiring from this long before its deadline. Replies are held back from then
/// on, so no caller is still using one when the deadline passes.
const EXPIRING: Duration = Duration::from_secs(1);

/// For how long after a file has been restored a call that read its old size may yet reach the gate.
const REACHING_GATE: Duration = Duration::from_secs(5);

/// The queue of files whose sizes are to be restored. One that is in both sets has lapsed again meanwhile.
#[derive(Debug, Default)]
pub struct Restores {
    waiting: BTreeSet<FileId>,
    begun: BTreeSet<FileId>,
}

impl Restores {
    pub fn includes(&self, file: FileId) -> bool {
        self.waiting.contains(&file) || self.has_begun(file)
    }

    pub fn has_begun(&self, file: FileId) -> bool {
        self.begun.contains(&file)
    }

    pub fn cancel(&mut self, file: FileId) {
        self.waiting.remove(&file);
    }
}

impl Tracker {
    /// Notes that the kernel could read a file with a callback from its cache, or is reading pages of it.
    pub fn track(&mut self, file: FileId, has_pages: bool) {
        if self.files.cached(file).map(|it| it.has_pages) >= Some(has_pages) {
            return;
        }
        let margin = self.lease_term(file.volume).scale(MARGIN);
        if let Entry::Vacant(entry) = self.deadlines.entry(file.volume) {
            // This first deadline only has to last until the end of this turn.
            let deadline = *entry.insert(now() + margin);
            self.send(Command::SetDeadline(file.volume, deadline));
            self.is_due[ShardId::of(file.volume).index()] = true;
        }
        self.files.entry(file).cached.get_or_insert_default().has_pages = has_pages;
        self.send(Command::Track { file, has_pages });
    }

    pub fn has_pages(&self, file: FileId) -> bool {
        self.files.cached(file).is_some_and(|it| it.has_pages)
    }

    pub fn is_tracked(&self, file: FileId) -> bool {
        self.files.cached(file).is_some()
    }

    /// The file's deadline, if that is near or has passed.
    pub fn expiring(&self, file: FileId) -> Option<Instant> {
        let deadline = *self.deadlines.get(&file.volume)?;
        (self.is_tracked(file) && self.is_near(file.volume, deadline)).then_some(deadline)
    }

    fn is_near(&self, volume: VolumeId, deadline: Instant) -> bool {
        self.invalidator.is_some() && deadline - now() < self.lease_term(volume).scale(EXPIRING)
    }

    fn lease_term(&self, volume: VolumeId) -> LeaseTerm {
        self.lease_terms[ShardId::of(volume).index()]
    }

    /// When the callbacks behind a deadline would have run out under the longest term, from which calls' deadlines follow.
    pub fn longest_expiry(&self, volume: VolumeId, deadline: Instant) -> Instant {
        let term = self.lease_term(volume);
        deadline + term.scale(MARGIN) + LEASE_TERM.saturating_sub(term.duration())
    }

    pub fn may_be_stale(&self, file: FileId) -> bool {
        self.restores.includes(file) || self.expiring(file).is_some()
    }

    /// Whether the kernel may have kept an old size, through an outage, a missed refresh or a slow invalidation.
    pub fn may_have_old_size(&self, file: FileId) -> bool {
        self.may_have_missed_size(file) || self.has_lapsed(file) || self.is_overdue(file)
    }

    /// Whether a file's deadline has passed, and its size has not been restored since.
    pub(super) fn has_lapsed(&self, file: FileId) -> bool {
        self.restores.includes(file)
            || self.expiring(file).is_some_and(|deadline| deadline <= now())
    }

    pub fn may_have_been_stale(&self, file: FileId) -> bool {
        self.has_lapsed(file)
            || self.is_overdue(file)
            || self.files.cached(file).is_some_and(|it| now() < it.in_doubt_until)
    }

    /// Notes that the kernel may have had an old size until now, although no deadline has passed.
    pub fn doubt_size(&mut self, file: FileId) {
        if let Some(cached) = self.files.cached_mut(file) {
            cached.in_doubt_until = now() + REACHING_GATE;
        }
    }

    pub(super) fn extend_deadline(
        &mut self,
        volume: VolumeId,
        old: Instant,
        until: Instant,
        is_unaffected: impl Fn(FileId) -> bool,
    ) {
        let margin = self.lease_term(volume).scale(MARGIN);
        let new = Instant(until.0.saturating_sub(margin.as_nanos() as u64));
        let is_behind = |this: &mut Self| {
            this.invalidator.as_mut().is_some_and(|invalidator| !invalidator.flush())
        };
        if new == old || is_behind(self) || !self.send(Command::SetDeadline(volume, new)) {
            return;
        }
        // The invalidator may go by either deadline until the command has left our queue. A later round
        // sends it again, and then sees whether the earlier one has passed.
        if is_behind(self) {
            self.deadlines.insert(volume, old.min(new));
            return;
        }
        self.deadlines.insert(volume, new);
        // Read the clock only now: this process may have been frozen before it sent the command.
        if now() >= old {
            tracing::info!(%volume, "the kernel's cache has expired, and is being refreshed");
            let doubted = self.files.cached_in(volume);
            for (file, cached) in doubted.filter(|it| it.1.has_pages || !is_unaffected(it.0)) {
                self.restores.waiting.insert(file);
                cached.size_limit = None;
            }
        }
    }

    pub(super) fn restore(&mut self, awaited: &[FileId]) {
        let Restores { waiting, begun } = &self.restores;
        let is_ready = |file: &&FileId| waiting.contains(file) && self.expiring(**file).is_none();
        // The files of a volume that is still down are not even looked at.
        let volumes = self.deadlines.iter().filter(|&(&volume, &at)| !self.is_near(volume, at));
        let others = volumes.flat_map(|(&volume, _)| waiting.range(FileId::all_in(volume)));
        let room = if waiting.is_empty() { 0 } else { RESTORING_MAX.saturating_sub(begun.len()) };
        let due = awaited.iter().filter(is_ready).chain(others.take(room));
        for file in due.copied().collect::<Vec<_>>() {
            if self.restores.begun.insert(file) {
                self.restores.waiting.remove(&file);
                self.send(Command::Restore(file));
            }
        }
    }

    pub(super) fn handle_restored(&mut self, file: FileId, has_size: bool) {
        self.restores.begun.remove(&file);
        if has_size {
            self.doubt_size(file);
            self.is_due[ShardId::of(file.volume).index()] = true;
        } else if self.is_tracked(file) {
            self.restores.waiting.insert(file);
        }
    }
}
