//! This kernel's own truncations and `fallocate`s, during which it keeps no attributes.

use std::time::Duration;

use emberfs_host::now;
use emberfs_types::{FileId, Inode, Instant};

use super::Tracker;
use super::invalidations::PendingInvalidation;

/// How long a thread is given to wake and take the reply to its truncation.
const TAKING_REPLY: Duration = Duration::from_millis(5);

/// How long an answered truncation is remembered, if its file is not open.
const REMEMBERED: Duration = Duration::from_secs(5);

/// A truncation by this kernel. The kernel takes the size in its reply, even if it has been told a
/// newer one meanwhile.
#[derive(Clone, Copy, Debug)]
pub enum Truncation {
    /// It has no reply yet. This holds the size from any change that has been reported since.
    Asked(Option<u64>),
    /// It has a reply, which the kernel may not have processed yet. No change has been reported
    /// since.
    Answered(Instant),
}

impl Truncation {
    pub fn is_old(self, now: Instant) -> bool {
        matches!(self, Self::Answered(at) if now - at >= REMEMBERED)
    }
}

impl Tracker {
    /// Notes that the kernel is truncating a file. Returns whether a change has been reported since
    /// this was last called for the same truncation.
    pub fn truncating(&mut self, file: FileId) -> bool {
        let earlier = self.files.entry(file).truncation.replace(Truncation::Asked(None));
        matches!(earlier, Some(Truncation::Asked(Some(_))))
    }

    /// Whether the kernel is waiting for the reply to a truncation, and so keeps no attributes.
    pub fn is_truncating(&self, file: FileId) -> bool {
        matches!(self.files.get(file).and_then(|it| it.truncation), Some(Truncation::Asked(_)))
            || self.files.invalidations(file).iter().any(|it| it.holds_truncation)
    }

    /// Puts any newer size into the reply to a truncation, and keeps older invalidations from
    /// undoing it.
    pub fn truncated(&mut self, file: FileId, result: Option<&mut Inode>) {
        self.lift_size_limit(file);
        let asked = self.files.entry(file).truncation.replace(Truncation::Answered(now()));
        let Some(inode) = result else { return };
        if let Some(Truncation::Asked(Some(size))) = asked {
            inode.size = size;
        }
        if !self.is_invalidating(file) {
            self.update_sizes(file, |sizes| sizes.set(inode.size));
        }
        // It is too late to lower the size of the one that the invalidator has been sent.
        let first = self.files.invalidations(file).first();
        let is_held = !self.has_pages(file) || first.is_some_and(|it| it.change.size > inode.size);
        for PendingInvalidation { change, .. } in self.files.invalidations_mut(file) {
            change.size = change.size.min(inode.size);
        }
        if let Some(last) = self.files.invalidations_mut(file).last_mut() {
            last.holds_truncation |= is_held;
        }
    }

    /// Whether a page that ends at `end` may have been cut short by a truncation of which the kernel has
    /// yet to take the reply. It would then pad the page with zeros up to its old size.
    pub fn may_pad(&self, file: FileId, end: u64) -> bool {
        match self.files.get(file).and_then(|it| it.truncation) {
            Some(Truncation::Answered(at)) if now() - at < TAKING_REPLY => true,
            _ => self.is_truncating(file) && !self.is_latest_size(file, end),
        }
    }

    /// Notes an `fallocate` that may extend a file. The kernel keeps no attributes until it has the reply.
    pub fn extending(&mut self, file: FileId) {
        self.files.entry(file).extension = Some(false);
        if let Some(open) = self.files.open_mut(file) {
            open.refreshes.was_extended = true;
        }
    }

    /// Whether a lookup by the invalidator must be refused, because the kernel would discard its reply.
    pub fn puts_off_lookup(&mut self, file: FileId) -> bool {
        let Some(is_put_off) = self.files.get_mut(file).and_then(|it| it.extension.as_mut()) else {
            return self.is_truncating(file);
        };
        *is_put_off = true;
        let is_for_size = self.looks_up_size(file);
        if let Some(open) = self.files.open_mut(file) {
            open.sizes.put_off();
            open.refreshes.miss(is_for_size);
        }
        true
    }

    /// Makes up for any lookup that was put off for an `fallocate`.
    pub fn extended(&mut self, file: FileId) {
        if self.files.change(file, |it| it.extension.take()) == Some(true) {
            self.refresh(file);
        }
    }
}
