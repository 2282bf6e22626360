//! Cache callbacks at their holder: the files that this node's kernel may have cached.
//!
//! The primary learns of a callback from the call that opens or reads the file. If that call was
//! answered under a lease, no other node can change the file yet. The primary then learns of the
//! callback when the lease is returned, or from a change that a local process makes through the
//! library.
//!
//! With a new primary, the kernel may have missed two kinds of change. The primary knows those of
//! [which it would have been told](crate::changed_files). The route knows the files that it has used lately: a
//! change through this kernel may have been lost or have failed, or a refresh may have failed. Every other file
//! needs no invalidation, and no refresh after its callback has lapsed. A new session or daemon doubts every file.
//!
//! Nothing that is done at each renewal looks at every file, since a node may have hundreds of thousands open.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use emberfs_types::{
    Call, FileId, InodeId, Instant, Invalidation, LEASE_TERM, Op, PageCacheRole, Position,
    Recipient, RecoveryTable,
};

use super::Route;
use crate::changed_files::ChangedFiles;
use crate::fencing::Writers;
use crate::message::{CallRequest, InSession, RequestId};
use crate::{Output, Shared};

/// A file is in doubt after an outage if it was last used this shortly before. An outage may be noticed a term late.
const RECENT: Duration = LEASE_TERM.saturating_mul(2);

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
    /// When a primary that had confirmed the session was last known to have committed what it was given.
    settled_at: Instant,
    /// The primary has yet to say which files it will invalidate.
    awaits_changed: bool,
    /// The files with callbacks that another writer has changed.
    with_foreign_change: BTreeSet<InodeId>,
}

/// Whether the kernel has been told of the changes to a file.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    /// With when the file was last opened, changed or refreshed here.
    Current(Instant),
    /// It may have missed some. Its invalidation takes its turn in the [window](crate::refresh_window).
    InDoubt,
    /// Likewise, but a call may be waiting for that invalidation.
    Awaited,
}

impl Standing {
    fn was_idle_at(self, time: Instant) -> bool {
        matches!(self, Self::Current(used) if used + RECENT <= time)
    }
}

impl Callbacks {
    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    /// Registers a callback, and returns whether it is new.
    pub fn insert(&mut self, inode: InodeId, now: Instant) -> bool {
        let Entry::Vacant(entry) = self.files.entry(inode) else { return false };
        entry.insert(Standing::Current(now));
        true
    }

    pub fn assume_foreign_changes(&mut self) {
        self.with_foreign_change = self.files.keys().copied().collect();
    }

    /// Notes that what the kernel has of a file may rest on a call or an invalidation that is going on now.
    fn note_use(&mut self, inode: InodeId, now: Instant) {
        if let Some(Standing::Current(used)) = self.files.get_mut(&inode) {
            *used = now;
        }
    }

    /// The same for a call that begins or ends.
    pub fn note_call(&mut self, call: &Call, role: PageCacheRole, now: Instant) {
        if call.op.outdates_kernel()
            || role == PageCacheRole::Cached
            || call.caller.recipient == Recipient::Invalidator
        {
            self.note_use(call.file.inode, now);
        }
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

    /// Whether the kernel's size of a file is still right, although the callbacks lapsed at some time.
    pub fn is_unaffected(&self, inode: InodeId, lapse: Instant) -> bool {
        self.callbacks.files.get(&inode).is_some_and(|it| it.was_idle_at(lapse))
    }

    /// Extends the callbacks, upon a renewal by a primary that had committed all that it had at `settled_at`.
    pub(super) fn renew_callbacks(&mut self, settled_at: Instant, shared: &mut Shared) {
        self.handle_changed(&ChangedFiles::ALL, shared);
        self.callbacks.until = self.callbacks.until.max(self.liveness.valid_until());
        if self.is_ready() {
            self.callbacks.settled_at = self.callbacks.settled_at.max(settled_at);
        }
    }

    pub fn callbacks_until(&self) -> Instant {
        self.callbacks.until
    }

    /// Registers a callback. If the file was open without one, the kernel may have missed any
    /// change.
    pub(super) fn add_callback<L: RecoveryTable>(
        &mut self,
        file: FileId,
        writers: &Writers<L>,
        now: Instant,
    ) {
        match (self.callbacks.insert(file.inode, now), writers.is_open(file)) {
            (true, true) => _ = self.callbacks.with_foreign_change.insert(file.inode),
            (true, false) => self.callbacks.unopened.push(file.inode),
            (false, _) => {}
        }
    }

    /// Notes that the callbacks have to be resumed with another primary.
    pub(super) fn break_callbacks(&mut self, shared: &mut Shared) {
        shared.refreshes.forget(self.volume);
        let pending = self.pending().map(|it| it.call.file.inode);
        for inode in pending.chain(self.leased.iter().map(|it| it.inode)).collect::<Vec<_>>() {
            self.callbacks.note_use(inode, shared.now);
        }
        self.callbacks.awaits_changed = true;
        let at = self.callbacks.settled_at;
        self.doubt_callbacks(|_, it| !it.was_idle_at(at), shared);
    }

    /// No primary keeps track of what a node misses between its sessions.
    pub(super) fn doubt_all_callbacks(&mut self, shared: &mut Shared) {
        self.doubt_callbacks(|_, _| true, shared);
    }

    /// Takes a new primary's summary. Without one, any file may have changed.
    pub(super) fn handle_changed(&mut self, changed: &ChangedFiles, shared: &mut Shared) {
        if std::mem::take(&mut self.callbacks.awaits_changed) {
            let is_current = |it| matches!(it, Standing::Current(_));
            self.doubt_callbacks(|inode, it| is_current(it) && changed.may_include(inode), shared);
        }
    }

    fn doubt_callbacks(&mut self, which: impl Fn(InodeId, Standing) -> bool, shared: &mut Shared) {
        let doubted = self.callbacks.files.iter_mut().filter(|it| which(*it.0, *it.1));
        doubted.for_each(|(_, standing)| *standing = Standing::InDoubt);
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
            self.callbacks.files.entry(inode).and_modify(|it| *it = Standing::Current(shared.now));
        }
        self.callbacks.note_use(inode, shared.now);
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
        self.callbacks.note_use(inode, shared.now);
        match self.callbacks.files.get(&inode) {
            None | Some(Standing::Current(_)) => tell_kernel(invalidation, shared),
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

    /// All callbacks, for the renewal that comes next, if its primary has not confirmed the session yet.
    pub(super) fn callbacks_to_resume(
        &mut self,
        shared: &mut Shared,
    ) -> Option<(RequestId, Vec<InodeId>)> {
        let since = (!self.is_ready()).then(|| self.take_request_id())?;
        let files = &self.callbacks.files;
        let in_doubt = files.iter().filter(|it| !matches!(it.1, Standing::Current(_)));
        let in_doubt: Vec<_> = in_doubt.map(|(&inode, _)| inode).collect();
        if in_doubt.len() < files.len() {
            self.tell(InSession::InDoubt(since, in_doubt), shared);
        }
        Some((since, files.keys().copied().collect()))
    }

    pub fn owes_callbacks(&self) -> bool {
        !self.callbacks.is_empty() && !self.is_ready()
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
