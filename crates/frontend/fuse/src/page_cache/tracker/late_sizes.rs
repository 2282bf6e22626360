//! Orders invalidations with the [late replies](crate::page_cache::late_replies) that could undo them.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use emberfs_types::{Call, FileId, Inode, Instant, Kind, Op, ShardId};

use super::{LATE_REPLY_MAX, Tracker};
use crate::page_cache::late_replies::LateReply;

impl Tracker {
    /// Notes a request. Gives the file whose size the kernel will take from the reply in any case, unless
    /// that is a truncation's.
    pub fn note_request(&mut self, call: &Call, unique: u64, tid: u32) -> Option<FileId> {
        if let Some(file) = self.late_replies.last_of(tid) {
            self.end_late_reply(file);
        }
        let file = match call.op {
            Op::SetAttr(ref change) if change.size.is_none() => call.file,
            Op::Link { target, .. } => FileId { inode: target, ..call.file },
            _ => return None,
        };
        if self.late_replies.get(file).is_some_and(|it| it.is_creation && !it.is_taken()) {
            self.cross_late_reply(file);
        }
        self.late_replies.begin(file, unique, tid);
        self.begin_delayed(file);
        Some(file)
    }

    /// Notes that an `open` with `O_CREAT` has found a file that another machine has just named. This kernel
    /// may have it open under another name.
    pub fn note_creation(&mut self, file: FileId, unique: u64, tid: u32) {
        if self.late_replies.get(file).is_some_and(|it| !it.is_taken()) {
            return self.cross_late_reply(file);
        }
        self.end_late_reply(file);
        self.late_replies.begin(file, unique, tid);
        self.late_replies.get(file).expect("it has begun").is_creation = true;
    }

    /// Puts any newer size into the answer to such a request. Gives a flag to set at its delivery.
    pub fn answer_late(
        &mut self,
        file: FileId,
        unique: u64,
        found: Option<&mut Inode>,
    ) -> Option<Arc<AtomicBool>> {
        self.late_replies.is_asked(file, unique).then_some(())?;
        let Some(inode) = found.filter(|it| it.kind == Kind::File) else {
            self.end_late_reply(file);
            return None;
        };
        self.late_replies.get(file)?.is_held = self.has_pages(file) && self.is_invalidating(file);
        self.late_replies.answer(file, &mut inode.size)
    }

    /// Forgets a reply that the kernel has taken, and corrects the size if that may be old.
    fn end_late_reply(&mut self, file: FileId) {
        let crossed = self.late_replies.remove(file).filter(|it| it.is_crossed);
        self.begin_delayed(file);
        if let Some(reply) = crossed {
            if reply.may_be_short() {
                self.doubt_size(file);
            }
            self.invalidate_all(file, 0, true);
        }
    }

    pub(super) fn cross_late_reply(&mut self, file: FileId) {
        if let Some(late) = self.late_replies.get(file) {
            late.is_crossed = true;
            if let Some(open) = self.files.open_mut(file) {
                open.was_crossed = true;
            }
        }
    }

    /// Whether any write to an open file may be an append at an old size.
    pub fn was_crossed(&self, file: FileId) -> bool {
        self.files.open(file).is_some_and(|it| it.was_crossed)
    }

    /// Looks at the late replies that anything waits for, or in a round at all of a shard's.
    pub(super) fn tend_late_replies(&mut self, shard: ShardId, is_round: bool, now: Instant) {
        let is_ours = |file: FileId| ShardId::of(file.volume) == shard;
        let is_due = |file, it: &LateReply| {
            is_ours(file) && (is_round || it.is_crossed || self.delayed.contains_key(&file))
        };
        for file in self.late_replies.taken(is_due) {
            self.end_late_reply(file);
        }
        let overdue = self
            .delayed
            .iter()
            .filter(|(it, since)| is_ours(**it) && now - **since >= LATE_REPLY_MAX);
        for file in overdue.map(|(&file, _)| file).collect::<Vec<_>>() {
            self.cross_late_reply(file);
            self.begin_delayed(file);
        }
    }
}
