//! Cache callbacks at their holder: the files that this node's kernel may have cached.
//!
//! The primary learns of a callback from the call that opens or reads the file. If that call was
//! answered under a lease, no other node can change the file yet. The primary then learns of the
//! callback when the lease is returned, or from a change that a local process makes through the
//! library.
//!
//! Nothing that is done at each renewal looks at every file, since a node may have hundreds of thousands open.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use emberfs_types::{
    Call, FileId, InodeId, Instant, Invalidation, Op, PageCacheRole, Position, RecoveryTable,
};

use super::Route;
use crate::fencing::Writers;
use crate::message::{CallRequest, InSession, RequestId};
use crate::{Output, Shared};

#[derive(Default)]
pub(super) struct Callbacks {
    /// The files that the kernel may have cached: those that are open, or were closed since the
    /// last renewal.
    files: BTreeMap<InodeId, Standing>,
    /// Those that were not open when their callbacks began, and so may never be closed.
    unopened: Vec<InodeId>,
    /// Until when a primary waits for this node to acknowledge invalidations, even across a
    /// handover.
    until: Instant,
    /// The files with callbacks that another writer has changed.
    with_foreign_change: BTreeSet<InodeId>,
}

/// Whether the kernel has been told of the changes to a file.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Current,
    /// It may have missed some. Its invalidation takes its turn in the [window](crate::refresh_window).
    InDoubt,
    /// Likewise, but a call may be waiting for that invalidation.
    Awaited,
}

impl Callbacks {
    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    /// Registers a callback, and returns whether it is new.
    pub fn insert(&mut self, inode: InodeId) -> bool {
        let Entry::Vacant(entry) = self.files.entry(inode) else { return false };
        entry.insert(Standing::Current);
        true
    }

    pub fn assume_foreign_changes(&mut self) {
        self.with_foreign_change = self.files.keys().copied().collect();
    }

    pub fn extend_until(&mut self, until: Instant) {
        self.until = self.until.max(until);
    }
}

impl Route {
    /// Registers callbacks on all files that were open under an earlier daemon, since the kernel
    /// may have cached any of them.
    pub fn register_open_files<L: RecoveryTable>(&mut self, writers: &Writers<L>) {
        self.callbacks.files.extend(writers.open_in(self.volume).map(|it| (it, Standing::InDoubt)));
    }

    pub fn has_callback(&self, inode: InodeId) -> bool {
        self.callbacks.files.contains_key(&inode)
    }

    pub fn has_callbacks(&self) -> bool {
        !self.callbacks.is_empty()
    }

    pub fn callbacks_until(&self) -> Instant {
        self.callbacks.until
    }

    /// Registers a callback. If the file was open without one, the kernel may have missed any
    /// change.
    pub(super) fn add_callback<L: RecoveryTable>(&mut self, file: FileId, writers: &Writers<L>) {
        match (self.callbacks.insert(file.inode), writers.is_open(file)) {
            (true, true) => _ = self.callbacks.with_foreign_change.insert(file.inode),
            (true, false) => self.callbacks.unopened.push(file.inode),
            (false, _) => {}
        }
    }

    /// Notes that the callbacks have to be resumed, with another primary or in another session.
    pub(super) fn break_callbacks(&mut self, shared: &mut Shared) {
        shared.refreshes.forget(self.volume);
        self.callbacks.files.values_mut().for_each(|it| *it = Standing::InDoubt);
        for inode in self.pending().map(|it| it.call.file.inode).collect::<Vec<_>>() {
            self.expedite_refresh(inode, shared);
        }
    }

    /// Lets a file's invalidation pass the window, now or when it comes, because a call may depend on it.
    pub(super) fn expedite_refresh(&mut self, inode: InodeId, shared: &mut Shared) {
        if let Some(standing @ Standing::InDoubt) = self.callbacks.files.get_mut(&inode) {
            *standing = Standing::Awaited;
            let file = FileId { volume: self.volume, inode };
            shared.refreshes.expedite(file, shared.now, &mut shared.outputs);
        }
    }

    pub fn handle_invalidated(&mut self, invalidation: &Invalidation, shared: &mut Shared) {
        let (inode, Position { epoch, index: upto }) =
            (invalidation.file.inode, invalidation.position);
        if shared.refreshes.end(invalidation, shared.now, &mut shared.outputs) {
            self.callbacks.files.entry(inode).and_modify(|it| *it = Standing::Current);
        }
        if epoch == self.epoch {
            self.tell(InSession::Invalidated(inode, upto), shared);
        }
    }

    pub(super) fn handle_invalidation<L: RecoveryTable>(
        &mut self,
        invalidation: Invalidation,
        writers: &Writers<L>,
        shared: &mut Shared,
    ) {
        let inode = invalidation.file.inode;
        match self.callbacks.files.get(&inode) {
            None | Some(Standing::Current) => tell_kernel(invalidation, shared),
            Some(&standing) => {
                shared.refreshes.push(invalidation, shared.now, &mut shared.outputs);
                if standing == Standing::Awaited {
                    shared.refreshes.expedite(invalidation.file, shared.now, &mut shared.outputs);
                }
            }
        }
        // The message that dropped the callback may have been lost.
        if !writers.is_open(invalidation.file) && !self.is_creating(self.next_request_id) {
            self.callbacks.files.remove(&inode);
            self.drop_callbacks(vec![inode], shared);
        } else if invalidation.foreign {
            self.callbacks.with_foreign_change.insert(inode);
        }
    }

    /// Whether a call that may rest on the kernel's size is to be refused without asking the primary,
    /// which would not see it at all under a write lease.
    pub(super) fn may_have_stale_size(&self, call: &Call, role: PageCacheRole) -> bool {
        let inode = call.file.inode;
        let size = match role {
            PageCacheRole::MayAppend => self.cache.writable_size(inode),
            PageCacheRole::OnlyAtEnd => {
                let size = self.cache.writable_size(inode);
                return size.is_some() && size != call.op.offset();
            }
            _ => return false,
        };
        let went_around = |request: &CallRequest| {
            request.inode == inode && request.role == PageCacheRole::Bypassed
        };
        matches!(&call.op, Op::Write(write) if write.offset != size)
            && (self.callbacks.with_foreign_change.contains(&inode)
                || self.leased.iter().any(went_around))
    }

    /// Drops the callbacks on files that are no longer open, in one message.
    pub(super) fn drop_closed_callbacks<L: RecoveryTable>(
        &mut self,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) {
        let (volume, Callbacks { files, unopened, .. }) = (self.volume, &mut self.callbacks);
        let mut closed = writers.take_closed(volume);
        closed.append(unopened);
        closed.retain(|&inode| {
            !writers.is_open(FileId { volume, inode }) && files.remove(&inode).is_some()
        });
        if !closed.is_empty() {
            self.drop_callbacks(closed, shared);
        }
    }

    fn drop_callbacks(&mut self, inodes: Vec<InodeId>, shared: &mut Shared) {
        for inode in &inodes {
            self.callbacks.with_foreign_change.remove(inode);
        }
        let at = self.take_request_id();
        self.tell(InSession::DropCallbacks(at, inodes), shared);
    }

    /// Those of `inodes` that have callbacks, with a request id that orders the message.
    pub(super) fn callbacks_among(
        &mut self,
        inodes: impl Iterator<Item = InodeId>,
    ) -> (RequestId, Vec<InodeId>) {
        let callbacks = inodes.filter(|inode| self.callbacks.files.contains_key(inode)).collect();
        (self.take_request_id(), callbacks)
    }

    /// All callbacks, for a primary that has not confirmed the session yet.
    pub(super) fn callbacks_to_resume(&mut self) -> Option<(RequestId, Vec<InodeId>)> {
        (!self.is_ready())
            .then(|| (self.take_request_id(), self.callbacks.files.keys().copied().collect()))
    }
}

/// Changes that shared a commit arrive together, and are merged into one notification to the kernel.
fn tell_kernel(invalidation: Invalidation, shared: &mut Shared) {
    let queued = shared.outputs.iter_mut().rev().find_map(|output| match output {
        Output::Invalidation(queued) => Some(queued),
        _ => None,
    });
    match queued {
        Some(last) if last.file == invalidation.file && last.position < invalidation.position => {
            *last = last.followed_by(invalidation);
        }
        _ => shared.outputs.push_back(Output::Invalidation(invalidation)),
    }
}
