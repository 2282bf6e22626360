//! The queue of each file's invalidations, and the replies that wait for them.

use emberfs_host::now;
use emberfs_types::{CallId, FileId, Inode, Instant, Invalidation, Position, ShardId, Timestamp};

use super::Tracker;
use super::files::OpenFile;
use super::resizing::Truncation;
use crate::device::PendingReply;
use crate::page_cache::poison::LOOKUPS_MAX;
use crate::page_cache::protocol::Command;
use crate::page_cache::sizes::Sizes;

/// A reply that does not depend on the kernel's size is held for so many rounds at most. Its caller may hold a kernel lock that the
/// invalidator needs. The invalidation is then *overdue*, and the calls that would use the kernel's size
/// wait or fail until it has ended.
const HOLD_ROUNDS: u32 = 5;

#[derive(Debug)]
pub struct PendingInvalidation {
    pub change: Invalidation,
    follows_truncation: bool,
    /// The reply to a truncation is among those `held`.
    pub holds_truncation: bool,
    held: Vec<PendingReply>,
    appends: Vec<CallId>,
    /// How many rounds it has lasted.
    rounds: u32,
    /// How many of the invalidator's lookups have been answered since it was last sent.
    lookups: usize,
}

impl PendingInvalidation {
    /// Delivers the replies that have been held for too long, but returns those that must fail.
    pub fn count_round(&mut self, now: Instant) -> Vec<PendingReply> {
        self.rounds += 1;
        if !self.is_overdue() {
            return Vec::new();
        }
        self.held.extract_if(.., |it| it.needs_size.is_none()).for_each(PendingReply::deliver);
        self.holds_truncation = false;
        self.held.extract_if(.., |it| it.needs_size.is_some_and(|need| need.until <= now)).collect()
    }

    const fn is_overdue(&self) -> bool {
        self.rounds > HOLD_ROUNDS
    }
}

impl Tracker {
    pub fn invalidate(&mut self, change: Invalidation) {
        let file = change.file;
        if let Some(late) = self.late_replies.get(file) {
            late.greatest = late.greatest.max(change.size);
        }
        match self.late_replies.get(file) {
            Some(late) if !late.is_answered() && !change.shrunk => {
                late.size = late.size.max(change.size);
            }
            Some(late) if !late.is_on_its_way() => self.cross_late_reply(file),
            _ => {}
        }
        let is_from_primary = change.position != Position::default();
        let truncation = &mut self.files.entry(file).truncation;
        let follows_truncation = match truncation.as_mut().filter(|_| is_from_primary) {
            Some(Truncation::Asked(latest)) => {
                *latest = Some(change.size);
                false
            }
            Some(Truncation::Answered(_)) => truncation.take().is_some(),
            None => false,
        };
        let (holds_truncation, held, appends, rounds, lookups) = Default::default();
        let invalidation = PendingInvalidation {
            change,
            follows_truncation,
            holds_truncation,
            held,
            appends,
            rounds,
            lookups,
        };
        match self.files.invalidations_mut(file) {
            [] => self.begin(invalidation),
            // The last may be holding the reply to the truncation.
            [_, .., last] if !follows_truncation => {
                // The primary's size can be older than an append that came through this kernel.
                let size = if is_from_primary && change.shrunk {
                    change.size
                } else {
                    change.size.max(last.change.size)
                };
                last.change = Invalidation { size, ..last.change.followed_by(change) };
            }
            _ => self.files.entry(file).invalidations.push(invalidation),
        }
    }

    /// Begins an invalidation of a whole file, for which the engine does not wait.
    pub fn invalidate_all(&mut self, file: FileId, size: u64, shrunk: bool) {
        let (position, foreign, end) = (Position::default(), false, u64::MAX);
        self.invalidate(Invalidation { file, size, shrunk, foreign, start: 0, end, position });
    }

    /// Tells the kernel of an append by the library. It appears in [`Self::raised`] afterwards.
    pub fn raise(&mut self, append: CallId, file: FileId, size: u64) {
        let (position, shrunk, foreign, end) = (Position::default(), false, true, u64::MAX);
        self.invalidate(Invalidation { file, size, shrunk, foreign, start: 0, end, position });
        match self.files.invalidations_mut(file).last_mut() {
            Some(invalidation) => invalidation.appends.push(append),
            None => self.raised.push_back(append),
        }
    }

    pub fn is_invalidating(&self, file: FileId) -> bool {
        !self.files.invalidations(file).is_empty()
    }

    pub(super) fn is_overdue(&self, file: FileId) -> bool {
        self.files.invalidations(file).iter().any(PendingInvalidation::is_overdue)
    }

    /// Notes the answer to one of the invalidator's lookups.
    pub fn note_lookup(&mut self, file: FileId) {
        self.update_sizes(file, Sizes::looked_up);
        if let Some(present) = self.files.invalidations_mut(file).first_mut() {
            present.lookups += 1;
        }
    }

    /// If the file is being invalidated, the queue in which a reply waits until that is done.
    pub fn held_replies(&mut self, file: FileId) -> Option<&mut Vec<PendingReply>> {
        Some(&mut self.files.invalidations_mut(file).last_mut()?.held)
    }

    fn begin(&mut self, invalidation: PendingInvalidation) {
        let file = invalidation.change.file;
        let late = self.late_replies.get(file).filter(|_| self.invalidator.is_some());
        if late.is_some_and(|it| it.is_on_its_way() && !it.is_crossed) {
            self.delayed.insert(file, now());
            self.files.entry(file).invalidations = vec![invalidation];
            self.is_due[ShardId::of(file.volume).index()] = true;
        } else {
            self.send_invalidation(invalidation);
        }
    }

    /// Begins a file's invalidations, if they have been waiting for a late reply.
    pub(super) fn begin_delayed(&mut self, file: FileId) {
        if self.delayed.remove(&file).is_some() {
            let mut all = self.files.take_invalidations(file).into_iter();
            self.send_invalidation(all.next().expect("one is waiting"));
            self.files.entry(file).invalidations.extend(all);
        }
    }

    /// Whether raising a file's size will do, because the file has yet to be restored and the gate guards
    /// it until then. After an outage every open file is invalidated, and other machines' calls, which are
    /// near their deadlines, must not wait for a lookup of each.
    fn leaves_lookup_to_restore(&self, file: FileId, size: u64) -> bool {
        self.has_lapsed(file)
            && !self.restores.has_begun(file)
            && !self.has_pages(file)
            && self.files.open(file).is_some_and(|open| open.sizes.is_at_most(size))
    }

    fn send_invalidation(&mut self, invalidation: PendingInvalidation) {
        let Invalidation { file, size, shrunk, foreign, start, end, .. } = invalidation.change;
        // After a lapse the kernel's size may be too great, and an older reply could still restore a
        // stale one.
        let look_up =
            (shrunk || self.may_be_stale(file)) && !self.leaves_lookup_to_restore(file, size);
        let (start, end) = if self.has_pages(file) { (start, end) } else { (0, 0) };
        let poll = foreign && self.may_poll;
        let command = if invalidation.follows_truncation {
            Command::InvalidateTruncated { file, size, has_pages: start < end }
        } else {
            Command::Invalidate { file, size, look_up, start, end, poll }
        };
        if self.send(command) {
            self.update_sizes(file, |sizes| sizes.begin_invalidation(size));
            if shrunk && let Some(open) = self.files.open_mut(file) {
                open.refreshes.begin();
            }
            self.files.entry(file).invalidations = vec![invalidation];
        } else {
            self.end(invalidation);
        }
    }

    /// Whether the invalidator's present lookups of a file may be needed to correct its size.
    pub(super) fn looks_up_size(&self, file: FileId) -> bool {
        let present = self.files.invalidations(file).first();
        present.is_none_or(|it| it.follows_truncation || !it.change.is_only_for_attributes())
            || self.may_be_stale(file)
    }

    pub(super) fn handle_invalidated(&mut self, file: FileId) {
        let was_for_size = self.looks_up_size(file);
        let mut invalidations = self.files.take_invalidations(file).into_iter();
        let mut ended = invalidations.next().expect("one is being made");
        let was_extended = self.files.open(file).is_some_and(|it| it.refreshes.was_extended);
        if std::mem::take(&mut ended.lookups) >= LOOKUPS_MAX && !was_extended {
            // The end of each write makes the kernel discard a lookup, so the writes' replies wait from now on.
            if let Some(open) = self.files.open_mut(file) {
                open.is_taking_rights = true;
            }
            ended.rounds = 0;
            self.send_invalidation(ended);
            return self.files.entry(file).invalidations.extend(invalidations);
        }
        if ended.is_overdue() {
            self.doubt_size(file);
        }
        if let Some(OpenFile { sizes, refreshes, .. }) = self.files.open_mut(file) {
            sizes.end_invalidation(ended.change.size);
            if sizes.has_given_up() {
                refreshes.miss(was_for_size);
            }
            refreshes.end(sizes.has_kept_lookup(), now());
        }
        self.end(ended);
        if let Some(next) = invalidations.next() {
            self.begin(next);
            self.files.entry(file).invalidations.extend(invalidations);
        } else if let Some(open) = self.files.open_mut(file) {
            open.is_taking_rights = false;
        }
    }

    fn end(&mut self, PendingInvalidation { change, held, appends, .. }: PendingInvalidation) {
        if let Some(cached) = self.files.cached_mut(change.file) {
            cached.size_limit = cached.size_limit.map(|limit| limit.max(change.size));
        }
        held.into_iter().for_each(PendingReply::deliver);
        self.raised.extend(appends);
        self.invalidated.extend((change.position != Position::default()).then_some(change));
    }

    /// Notes that the kernel may have a page that is padded with zeros from `end` on.
    pub fn limit_size(&mut self, file: FileId, end: u64) {
        if let Some(cached) = self.files.cached_mut(file).filter(|it| it.has_pages) {
            cached.size_limit = Some(cached.size_limit.map_or(end, |limit| limit.min(end)));
        }
    }

    /// Notes that the kernel has changed the file itself, so no lookup may report an older size.
    pub fn lift_size_limit(&mut self, file: FileId) {
        if let Some(cached) = self.files.cached_mut(file) {
            cached.size_limit = None;
        }
    }

    /// Limits the size in the reply to one of the invalidator's lookups. The kernel takes the size
    /// before it drops any pages, so the rest of the growth is left to an invalidation.
    pub fn limit_lookup(&mut self, file: FileId, inode: &mut Inode) {
        // While a page is locked, restoring works only if two lookups see the same attributes.
        if self.restores.has_begun(file) && self.has_pages(file) {
            self.limit_size(file, inode.size);
            inode.mtime = Timestamp::default();
        }
        if let Some(limit) =
            self.files.cached(file).and_then(|it| it.size_limit).filter(|&limit| limit < inode.size)
        {
            self.invalidate_all(file, inode.size, false);
            inode.size = limit;
        }
    }
}
