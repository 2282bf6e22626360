//! Fails the requests that keep others waiting in the kernel's queues, as [`crate::inode_queues`] and
//! [`crate::rename_queue`] decide. Their calls go on, and the answers are dropped.

use emberfs_host::now;
use emberfs_types::{
    Answer, Arrival, Call, CallId, Caller, EioCause, Errno, Instant, Op, ProcessId, Reply, ShardId,
    VolumeId,
};

use super::{Awaits, Session, Unanswered};
use crate::abi;
use crate::encode::ReplyKind;
use crate::inode_queues::Use;
use crate::page_cache::{Change, Tracked, is_renaming};

/// What the mount needs of the engine to bound the kernel's queues.
pub trait StallView {
    /// Whether the volume's primary has stopped answering.
    fn is_silent(&self, volume: VolumeId) -> bool;
    /// When the volume's calls were last known to wait in a queue that moves.
    fn queue_moved_at(&self, volume: VolumeId) -> Instant;
    /// Fences a process that is about to get `EIO` for a change that may yet be made (R6).
    fn fence(&mut self, process: ProcessId, volume: VolumeId);
}

/// What it takes to abandon a call.
#[derive(Clone, Debug)]
pub(super) struct Holder {
    caller: Caller,
    is_change: bool,
    is_write: bool,
}

impl Session {
    /// Returns false if a call has queued in the kernel for too long, and must fail.
    pub(super) fn admit_to_queue(
        &mut self,
        id: CallId,
        header: &abi::InHeader,
        call: &Call,
    ) -> bool {
        let Call { caller: Caller { process, uid, gid, .. }, file, ref op, .. } = *call;
        // No thread waits for a release.
        if *op == Op::Release
            || file.volume == VolumeId::RESERVED
            || self.page_cache.is_invalidator(process.pid)
        {
            return true;
        }
        let caller = Caller { process, uid, gid, ..Caller::default() };
        let holder =
            Holder { caller, is_change: op.mutates(), is_write: matches!(op, Op::Write(_)) };
        let now = now();
        self.renames.note_request(id, file, header.pid, (header.opcode, holder.clone()), now);
        self.inode_queues.admit(id, file, header.pid, (Use::of(header.opcode), holder), now)
    }

    /// Fails a shard's calls that have kept others waiting in the kernel for too long. They still need
    /// their answers. Returns when this must next be called.
    pub fn abandon_overdue(
        &mut self,
        shard: ShardId,
        now: Instant,
        engine: &mut impl StallView,
    ) -> Instant {
        self.inode_queues.excuse(shard, |volume| engine.queue_moved_at(volume));
        self.renames.excuse(shard, |volume| engine.queue_moved_at(volume));
        let (overdue, due) =
            self.inode_queues.overdue(shard, now, |volume| engine.is_silent(volume));
        let (renames, renames_due) = self.renames.overdue(shard, now, is_renaming);
        for (id, file, holder) in overdue.into_iter().chain(renames) {
            if self.inode_queues.is_abandoned(id) {
                continue;
            }
            // These do not wait for the engine, and have deadlines of their own.
            let is_here = self.deferred.iter().any(|it| it.0 == id)
                || self.inspecting.iter().any(|it| it.0 == id);
            let Some(request) = self.unanswered.get(&id).filter(|_| !is_here) else { continue };
            let Tracked { unique, tid, writes_through, .. } = request.tracked;
            self.failed_writes.extend(writes_through.map(|it| (file.volume, it)));
            if holder.is_change {
                engine.fence(holder.caller.process, file.volume);
            }
            let errno = self.spare_handle(id, EioCause::Timeout.report(file, tid));
            self.lookups.check_answer(unique, tid, &mut Err(errno));
            self.link_counts.note_failure(unique);
            self.directories.note_answer(unique, tid, &Err(errno));
            self.fail_stop.before_error(tid, errno);
            self.device.reply(unique, Err(errno));
            self.inode_queues.note_reply(id, tid, now);
            self.renames.note_reply(id, now, |_| false);
            self.inode_queues.abandon(id, holder.is_write.then_some(file), holder);
        }
        due.min(renames_due)
    }

    /// Takes the answer to an abandoned call. Returns a further call if that has opened a file.
    pub(super) fn finish_abandoned(&mut self, id: CallId, answer: &Answer) -> Option<Call> {
        let (written, holder) = self.inode_queues.finish(id, now());
        self.exports.finish(id);
        let Unanswered { tracked, awaits } = self.take(id);
        if tracked.change == Change::Made {
            self.unreported.push(tracked.file.volume);
        }
        self.page_cache.untracked.end_request(tracked.unique);
        self.page_cache.answer_late(&tracked, &mut Err(Errno::EIO));
        self.page_cache.before_reply(&tracked, &mut Err(Errno::EIO));
        if let Some(file) = written {
            self.page_cache.forget_size(file);
        }
        let (Awaits::Step(opening, ..), &Ok(Reply::Found(file, _))) = (awaits, answer) else {
            return None;
        };
        let (handle, caller) = (Some(opening.handle()?), holder.caller);
        let tracked = Tracked::plain(tracked.unique, 0, file);
        self.unanswered
            .insert(id, Unanswered { tracked, awaits: Awaits::Reply(ReplyKind::Empty, None) });
        Some(Call { caller, file, handle, op: Op::Release, arrival: Arrival::Waiting })
    }
}
