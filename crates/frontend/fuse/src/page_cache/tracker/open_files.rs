//! The descriptors of each open file, and the mode, owner and sizes that the kernel may have of it.

use emberfs_host::now;
use emberfs_types::{FileId, Handle, Inode, Invalidation, Position};

use super::Tracker;
use super::files::OpenFile;
use crate::page_cache::refreshes::{Refreshes, RightsVersion};
use crate::page_cache::sizes::Sizes;

/// Beyond this many sizes, all are forgotten. An open needs only those from just before it.
const SIZES_MAX: usize = 1 << 12;

impl Tracker {
    /// Notes that a handle is open. If it is the file's first, the kernel has this `size`.
    pub fn add_handle(&mut self, file: FileId, handle: Handle, size: Option<u64>) {
        self.files
            .entry(file)
            .open
            .get_or_insert_with(|| OpenFile::new(size))
            .handles
            .insert(handle);
    }

    pub fn remove_handle(&mut self, file: FileId, handle: Handle) {
        self.files.change(file, |record| {
            record.open.take_if(|open| {
                open.handles.remove(&handle);
                open.handles.is_empty()
            });
        });
    }

    pub fn is_open(&self, file: FileId) -> bool {
        self.files.open(file).is_some() || self.is_inherited(file)
    }

    fn is_inherited(&self, file: FileId) -> bool {
        self.files.cached(file).is_some_and(|it| it.is_inherited)
    }

    pub fn do_without_backing(&mut self, file: FileId) {
        if let Some(open) = self.files.open_mut(file) {
            open.lacks_backing = true;
        }
    }

    pub fn does_without_backing(&self, file: FileId) -> bool {
        self.files.open(file).is_some_and(|it| it.lacks_backing)
    }

    pub fn may_lack_backing(&self, file: FileId) -> bool {
        self.does_without_backing(file) || self.is_inherited(file)
    }

    /// Notes the mode and owner in a reply. The kernel discards them if a write has ended since it asked, and
    /// then checks permissions by the old ones. So unless the reply `is_kept`, the invalidator fetches any
    /// new ones, and the replies to writes wait for that.
    pub fn note_rights(&mut self, file: FileId, inode: &Inode, is_kept: bool) {
        let Some(open) = self.files.open_mut(file) else { return };
        let rights = (inode.mode, inode.uid, inode.gid);
        if open.rights.replace(rights) != Some(rights) && !is_kept && self.invalidator.is_some() {
            open.is_taking_rights = true;
            open.refreshes.note_new_rights();
            self.refresh(file);
        }
    }

    fn refreshes(&self, file: FileId) -> Option<&Refreshes> {
        self.files.open(file).map(|it| &it.refreshes)
    }

    /// The last mode and owner that have been noted, unless the kernel has kept them.
    pub fn awaited_rights(&self, file: FileId) -> Option<RightsVersion> {
        self.refreshes(file)?.awaited_rights()
    }

    pub fn has_kept_rights(&self, file: FileId, rights: RightsVersion) -> bool {
        self.refreshes(file).is_none_or(|it| it.has_kept(rights))
    }

    pub fn is_taking_rights(&self, file: FileId) -> bool {
        self.files.open(file).is_some_and(|it| it.is_taking_rights)
    }

    pub fn knows_rights(&self, file: FileId) -> bool {
        self.files.open(file).is_some_and(|it| it.rights.is_some())
    }

    pub fn has_missed_refresh(&self, file: FileId) -> bool {
        self.refreshes(file).is_some_and(Refreshes::is_missed)
    }

    /// Whether a lock that arrives now may have been counted from a size that a missed refresh left.
    pub fn may_have_missed_size(&self, file: FileId) -> bool {
        self.refreshes(file).is_some_and(|it| it.doubts_size(now()))
    }

    /// Repeats a missed refresh, unless an `fallocate` is still in its way.
    pub fn repeat_refresh(&mut self, file: FileId) {
        if self.has_missed_refresh(file)
            && !self.is_invalidating(file)
            && self.files.get(file).is_none_or(|it| it.extension.is_none())
        {
            self.refresh(file);
        }
    }

    /// Has the kernel fetch a file's attributes, with no new reason to doubt its size.
    pub(super) fn refresh(&mut self, file: FileId) {
        let (position, end) = (Position::default(), Invalidation::NOT_TRUNCATED);
        let (size, shrunk, foreign) = (0, true, false);
        self.invalidate(Invalidation { file, size, shrunk, foreign, start: 0, end, position });
    }

    /// Changes the record of the sizes that the kernel may have, if the file is open.
    pub fn update_sizes(&mut self, file: FileId, update: impl FnOnce(&mut Sizes)) {
        if let Some(open) = self.files.open_mut(file) {
            update(&mut open.sizes);
        }
    }

    /// Whether a request may have taken this offset from the kernel's size.
    pub fn may_be_cached_size(&self, file: FileId, offset: u64) -> bool {
        self.files.open(file).is_none_or(|open| open.sizes.may_include(offset))
    }

    /// The last size that the kernel has been told, if that is known.
    pub fn latest_size(&self, file: FileId) -> Option<u64> {
        self.files.open(file)?.sizes.latest()
    }

    pub fn is_latest_size(&self, file: FileId, offset: u64) -> bool {
        self.latest_size(file) == Some(offset)
    }

    /// Whether the kernel can have had no other size since the file was opened, or last written here.
    pub fn is_only_size(&self, file: FileId, size: u64) -> bool {
        self.files.open(file).is_some_and(|open| open.sizes.is_only(size))
    }

    /// Notes the size that a reply gives the kernel.
    pub fn note_size(&mut self, file: FileId, size: u64) {
        if self.reported_sizes.len() == SIZES_MAX {
            self.reported_sizes.clear();
        }
        let (least, greatest) = self.reported_sizes.entry(file).or_insert((size, size));
        (*least, *greatest) = (size.min(*least), size.max(*greatest));
    }

    /// Notes a file's size as it is opened, which is when its callback is registered. The kernel
    /// got a size a moment ago, when it checked permissions. But of two replies that cross, it
    /// keeps the first to arrive, which may be the older.
    pub fn opened(&mut self, file: FileId, size: u64) {
        if let Some(late) = self.late_replies.get(file).filter(|it| it.size != size) {
            let late_size = late.size;
            if late.is_answered() {
                self.note_size(file, late_size);
            } else {
                late.size = size.max(late_size);
            }
        }
        let reported_sizes = self.reported_sizes.remove(&file);
        if reported_sizes != Some((size, size)) {
            self.invalidate_all(
                file,
                size,
                reported_sizes.is_some_and(|(_, greatest)| greatest > size),
            );
        }
    }
}
