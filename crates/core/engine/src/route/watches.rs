//! Watches at their holder: the files that this node's kernel remembers something of.
//!
//! The primary learns of a watch from the call that begins it. If a lease has answered that call,
//! no other node can change the file yet. It learns when the lease is returned, or from a change
//! that this node's library makes meanwhile.

use emberfs_types::{Call, FileId, InodeId, Instant, Ledger, Op, Outdated, Position, Role};

use super::Route;
use crate::message::{Ask, InSession, Ticket};
use crate::writers::Writers;
use crate::{Output, Shared};

impl Route {
    /// Watches all that an earlier daemon had open, not knowing which of it the kernel remembers.
    pub fn watch_open_files<L: Ledger>(&mut self, writers: &Writers<L>) {
        self.watched.extend(writers.open_in(self.volume));
    }

    pub fn is_watched(&self, inode: InodeId) -> bool {
        self.watched.contains(&inode)
    }

    pub fn watched_until(&self) -> Instant {
        self.watched_until
    }

    /// Begins a watch. If the file was open without one, the kernel may have missed anything.
    pub(super) fn watch<L: Ledger>(&mut self, file: FileId, writers: &Writers<L>) {
        if self.watched.insert(file.inode) && writers.is_open(file) {
            self.disturbed.insert(file.inode);
        }
    }

    pub fn handle_refreshed(&mut self, outdated: &Outdated, shared: &mut Shared) {
        let Position { epoch, index: upto } = outdated.position;
        if epoch == self.epoch {
            self.tell(InSession::Refreshed(outdated.file.inode, upto), shared);
        }
    }

    pub(super) fn handle_outdated<L: Ledger>(
        &mut self,
        outdated: Outdated,
        writers: &Writers<L>,
        shared: &mut Shared,
    ) {
        // Changes that shared a commit come together, and are to share a trip to the kernel.
        let queued = shared.outputs.iter_mut().rev().find_map(|output| match output {
            Output::Outdated(queued) => Some(queued),
            _ => None,
        });
        match queued {
            Some(last) if last.file == outdated.file && last.position < outdated.position => {
                *last = last.followed_by(outdated);
            }
            _ => shared.outputs.push_back(Output::Outdated(outdated)),
        }
        // The word that ended the watch may have been lost.
        let inode = outdated.file.inode;
        if !writers.is_open(outdated.file) && !self.is_creating(self.next_ticket) {
            self.watched.remove(&inode);
            self.unwatch(vec![inode], shared);
        } else if outdated.foreign {
            self.disturbed.insert(inode);
        }
    }

    /// Whether a [`Role::MayAppend`] is to be refused without asking the primary, which would not see
    /// it at all under a write lease.
    pub(super) fn may_be_misled(&self, call: &Call) -> bool {
        let inode = call.file.inode;
        let size = self.cache.writable_size(inode);
        let went_around = |(ask, _): &(Ask, _)| ask.inode == inode && ask.role == Role::None;
        matches!(&call.op, Op::Write(write) if write.offset != size)
            && (self.disturbed.contains(&inode) || self.leased.iter().any(went_around))
    }

    /// Ends the watches of files that are no longer open, all in one message.
    pub(super) fn unwatch_closed<L: Ledger>(&mut self, writers: &Writers<L>, shared: &mut Shared) {
        let volume = self.volume;
        let is_closed = |&inode: &InodeId| !writers.is_open(FileId { volume, inode });
        let closed: Vec<_> = self.watched.extract_if(.., is_closed).collect();
        if !closed.is_empty() {
            self.unwatch(closed, shared);
        }
    }

    fn unwatch(&mut self, inodes: Vec<InodeId>, shared: &mut Shared) {
        for inode in &inodes {
            self.disturbed.remove(inode);
        }
        let at = self.take_ticket();
        self.tell(InSession::Unwatch(at, inodes), shared);
    }

    /// Those of `inodes` that are watched, as the primary is told of them.
    pub(super) fn watched_among(
        &mut self,
        inodes: impl Iterator<Item = InodeId>,
    ) -> (Ticket, Vec<InodeId>) {
        let watched = inodes.filter(|inode| self.watched.contains(inode)).collect();
        (self.take_ticket(), watched)
    }

    /// All watches, for a primary that has not confirmed the session yet.
    pub(super) fn watches_to_resume(&mut self) -> Option<(Ticket, Vec<InodeId>)> {
        (!self.is_ready()).then(|| (self.take_ticket(), self.watched.iter().copied().collect()))
    }

    fn take_ticket(&mut self) -> Ticket {
        self.next_ticket += 1;
        self.next_ticket - 1
    }
}
