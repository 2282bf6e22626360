//! Takes calls and their answers past the page cache, and turns the answers into the kernel's replies.

use std::time::Duration;

use emberfs_host::now;
use emberfs_types::{
    Answer, Call, CallId, Cookie, EioCause, Errno, FileId, Handle, Instant, Name, Reply, ShardId,
    VolumeId, VolumeSpace,
};
use zerocopy::IntoBytes;

use super::{Awaits, Session, Table, Unanswered, step};
use crate::device::PendingReply;
use crate::encode::{ReplyKind, encode};
use crate::exports::NO_PROOF;
use crate::page_cache::{CallbackView, Change, Next, Tracked, is_opening_handle, is_renaming};
use crate::{abi, capabilities};

/// A longer reply is sent at once, since copying it would cost more than waking its caller.
const PENDING_MAX: usize = 16 << 10;

/// How often a deferred answer is looked at again.
const RETRY_DEFERRED: Duration = Duration::from_millis(5);

/// What `statfs` reports.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Space {
    /// The size of the file system, in bytes.
    pub total: u64,
    /// How many more can be written.
    pub available: u64,
}

impl Session {
    /// Checks a call against the page cache. Every call must pass through here before it goes to
    /// the engine. Returns `None` if the call has been refused, or will come back from
    /// [`Self::tick`].
    pub fn check_call(
        &mut self,
        id: CallId,
        call: Call,
        callbacks: &impl CallbackView,
    ) -> Option<Call> {
        if self.inode_queues.is_abandoned(id) {
            return self.finish_abandoned(id, &Err(Errno::EIO));
        }
        let call = match self.exports.consult_map(id, call, callbacks) {
            Next::Call(call) => call,
            next => return self.proceed(id, next),
        };
        let request = self.unanswered.get_mut(&id).expect("the call is unanswered");
        let next = match self.exports.check_open(id, request.tracked.tid, call) {
            Next::Call(call) => self.page_cache.check_call(&mut request.tracked, call, callbacks),
            next => next,
        };
        self.proceed(id, next)
    }

    /// Must see an answer before [`Self::answer`] does. `junction` gives the top directory of the volume that has a name.
    pub fn note_junctions(
        &mut self,
        id: CallId,
        answer: &Answer,
        junction: impl Fn(FileId, &Name) -> Option<FileId>,
    ) {
        self.exports
            .note_listing(id, answer, |name| junction(self.unanswered[&id].tracked.file, name));
    }

    /// Must be called before [`Self::answer`] too.
    pub fn note_map(&mut self, id: CallId, map: &impl CallbackView) {
        self.exports.note_map(id, map);
    }

    /// Answers a call. If the request needs a further call, returns that call instead. It has the
    /// same id, and its answer must come here too.
    #[must_use = "the caller waits for ever unless the further call is made"]
    pub fn answer(&mut self, id: CallId, mut answer: Answer) -> Option<Call> {
        let request = self.unanswered.get_mut(&id).expect("a request is answered once");
        if request.tracked.change == Change::Asked && answer.is_ok() {
            request.tracked.change = Change::Made;
        }
        if self.inode_queues.is_abandoned(id) {
            return self.finish_abandoned(id, &answer);
        }
        if let Some(call) = self.exports.follow(id, &mut answer) {
            return Some(call);
        }
        let Tracked { unique, tid, .. } = request.tracked;
        if let Some(call) = self.searches.follow(unique, tid, &answer) {
            return Some(call);
        }
        if let Some(call) = self.lookups.confirm(unique, tid, &mut answer) {
            return Some(call);
        }
        let next = self.page_cache.check_answer(&mut request.tracked, answer);
        self.proceed(id, next)
    }

    /// Keeps the page cache's deadlines from passing, and retries the deferred answers. Returns when
    /// this must next be called, and the calls to make again.
    pub fn tick(
        &mut self,
        now: Instant,
        callbacks: &impl CallbackView,
    ) -> (Instant, Vec<(CallId, Call)>) {
        let files: Vec<_> =
            self.deferred.iter().map(|it| self.unanswered[&it.0].tracked.file).collect();
        let callbacks = &WithRequests(callbacks, &self.unanswered);
        let (mut due, mut again) = (self.page_cache.tick(now, &files, callbacks), Vec::new());
        while let Some((file, reply)) = self.page_cache.pop_expired() {
            let tid = reply.needs_size.map_or(0, |it| it.tid);
            self.fail_stop.before_error(tid, Errno::EIO);
            reply.fail(EioCause::Timeout.report(file, tid));
        }
        due = self.inspecting.iter().map(|&(.., at)| at).fold(due, Instant::min);
        let inspected = self.inspecting.extract_if(.., |&mut (.., at)| at <= now);
        again.extend(inspected.map(|(id, call, _)| (id, call)));
        for (id, answer, until) in std::mem::take(&mut self.deferred) {
            let next = self.page_cache.retry(&self.unanswered[&id].tracked, answer, until, now);
            match next {
                Next::Defer(..) => due = due.min(until).min(now + RETRY_DEFERRED),
                Next::Call(_) => due = now,
                Next::Inspecting(..) | Next::Reply(_) => {}
            }
            let is_reply = matches!(next, Next::Reply(_));
            again.extend(self.proceed(id, next).map(|call| (id, call)));
            if is_reply {
                self.take_replies().for_each(PendingReply::deliver);
            }
        }
        (due.min(self.link_counts.tick(now)), again)
    }

    fn proceed(&mut self, id: CallId, next: Next) -> Option<Call> {
        match next {
            Next::Call(call) => return Some(call),
            Next::Reply(answer) => return self.reply(id, answer),
            Next::Defer(answer, until) => self.deferred.push((id, answer, until)),
            Next::Inspecting(call, at) => self.inspecting.push((id, call, at)),
        }
        None
    }

    /// The error to give for a request, so that the kernel does not call the handle of a live file stale.
    pub(super) fn spare_handle(&mut self, id: CallId, errno: Errno) -> Errno {
        let Unanswered { tracked: Tracked { unique, tid, only_asks, .. }, awaits } =
            &self.unanswered[&id];
        // The last daemon may have seen the search begin.
        let may_be_step = *only_asks
            || matches!(
                awaits,
                Awaits::Reply(ReplyKind::OpenDirectory(_) | ReplyKind::Listing { .. }, _)
            );
        let is_for_handle = || {
            self.exports.is_for_handle(id) || (may_be_step && is_opening_handle(*tid) == Some(true))
        };
        if self.searches.fail(*unique, *tid, errno) || (errno == Errno::EIO && is_for_handle()) {
            NO_PROOF
        } else {
            errno
        }
    }

    pub(super) fn reply(&mut self, id: CallId, answer: Answer) -> Option<Call> {
        let mut answer = answer.map_err(|errno| self.spare_handle(id, errno));
        let junctions = self.exports.finish(id);
        let Unanswered { tracked, mut awaits } = self.take(id);
        let Tracked { unique, tid, .. } = tracked;
        let has_added_name = self.searches.amend(unique, tid, &mut answer);
        match &mut awaits {
            // The reader may have passed that name's place.
            Awaits::Reply(ReplyKind::Listing { after, .. }, _) if has_added_name => {
                *after = Cookie::DOT_DOT;
            }
            Awaits::Reply(ReplyKind::Attributes, _) => self.exports.note_attributes(tid, &answer),
            _ => {}
        }
        self.lookups.check_answer(unique, tid, &mut answer);
        let mut backing = None;
        if let Awaits::Step(opening, ..) = &awaits {
            let mut held = None;
            if let (Ok(Reply::Found(file, inode)), Some(handle)) = (&answer, opening.handle()) {
                self.page_cache.opened(*file, handle, inode.size, opening.has_o_direct());
                backing = self.page_cache.backing(*file);
                held = opening.exclusive_use().map(|held| (handle, *file, held));
            }
            self.page_cache.settle_use(unique, held);
            self.page_cache.untracked.end_request(unique);
        }
        let is_delivered = self.page_cache.answer_late(&tracked, &mut answer);
        let held = self.page_cache.before_reply(&tracked, &mut answer);
        self.inotify.amend(unique, &mut answer);
        let (reply_kind, answer) = match awaits {
            Awaits::Reply(reply_kind, _) => (reply_kind, answer),
            Awaits::Step(mut opening, mut caller, arrival) => {
                let uid = caller.uid;
                let have_judged = || capabilities::add_exact_credentials(&mut caller, tid);
                let Some(answer) = opening.advance(answer, uid, have_judged) else {
                    let call = step(&mut self.unanswered, unique, tid, opening, caller, arrival);
                    let request = self.unanswered.get_mut(&id).expect("the step has recorded it");
                    if tracked.change == Change::Made {
                        request.tracked.change = Change::Made;
                    }
                    self.page_cache.track_step(&mut request.tracked, &call);
                    return Some(call);
                };
                (opening.reply_kind(backing), answer)
            }
            Awaits::Space | Awaits::Sync(_) => panic!("request {id} is not a call"),
        };
        let mut answer = answer.and_then(|reply| reply_kind.fit(reply));
        let now = now();
        self.inode_queues.note_reply(id, tid, now);
        self.renames.note_reply(id, now, |tid| answer.is_ok() && is_renaming(tid));
        if let Some(name) = self.directories.asked(unique) {
            self.inotify.note_answer(unique, name, &answer);
        }
        let node = self.directories.note_answer(unique, tid, &answer);
        let reply_kind = match (node, &answer) {
            // A search for a path can use no substitute, and can close no loop.
            (Some(node), Ok(Reply::Found(dir, _)))
                if self.searches.is_step(unique, tid)
                    && (node != dir.number()
                        || self.directories.may_be_above(node, tracked.file.number())) =>
            {
                self.searches.fail(unique, tid, NO_PROOF);
                self.directories.forget(node, 1);
                answer = Err(NO_PROOF);
                reply_kind
            }
            (Some(node), Ok(Reply::Found(dir, _))) if node != dir.number() => {
                ReplyKind::Substitute(node)
            }
            _ => reply_kind,
        };
        if let Err(errno) = answer {
            // No new lookup mends this for an open file, and programs take it as badly as `EIO`.
            let is_lost = errno == Errno::ESTALE && tracked.uses_open_file;
            self.fail_stop.before_error(tid, if is_lost { Errno::EIO } else { errno });
        }
        if answer == Err(Errno::EIO) {
            self.failed_writes.extend(tracked.writes_through.map(|it| (tracked.file.volume, it)));
        }
        if answer == Err(Errno::EIO) && tracked.change == Change::Made {
            self.unreported.push(tracked.file.volume);
        }
        let body =
            answer.as_ref().map(|reply| encode(reply_kind, reply, &junctions, &mut self.reply));
        let body = body.map_err(|&errno| errno);
        if body.map_or(0, <[u8]>::len) <= PENDING_MAX {
            let mut reply = self.device.wrap(unique, body);
            (reply.is_delivered, reply.needs_size) = (is_delivered, tracked.needs_size);
            match held {
                Some(held) => held.push(reply),
                None => self.replies.extend(self.link_counts.pass(
                    &tracked,
                    matches!(reply_kind, ReplyKind::Entry),
                    &answer,
                    reply,
                    now,
                )),
            }
        } else {
            self.device.reply(unique, body);
        }
        None
    }

    /// Takes a shard's handles through which a write has got `EIO`. They must be fenced before the next call.
    pub fn take_failed_writes(&mut self, shard: ShardId) -> impl Iterator<Item = Handle> {
        self.failed_writes.extract_if(.., move |it| ShardId::of(it.0) == shard).map(|it| it.1)
    }

    /// The volume of a change that was made, and for which the kernel raises no inotify event since it got `EIO`.
    pub fn pop_unreported_change(&mut self) -> Option<VolumeId> {
        self.unreported.pop()
    }

    /// A directory whose watches need a rescan, since the kernel has raised a change's event on a second inode for it.
    pub fn pop_unreported_directory(&mut self) -> Option<FileId> {
        self.directories.pop_unreported()
    }

    /// Answers a [`StatFs`](super::Request::StatFs) with the volume's quota if it has one, and else with the disk.
    pub fn answer_statfs(&mut self, id: CallId, disk: Space, volume: VolumeSpace) {
        const BLOCK: u32 = 4096;
        let in_blocks = |bytes: u64| bytes / u64::from(BLOCK);
        let blocks = in_blocks(volume.quota.bytes.unwrap_or(disk.total));
        let free = in_blocks(volume.bytes_left().unwrap_or(disk.available));
        let figures = abi::StatFsOut {
            blocks,
            blocks_free: free,
            blocks_available: free.min(in_blocks(disk.available)),
            // Without a quota there is no limit on inodes, but some programs check for one.
            files: volume.quota.files.unwrap_or(in_blocks(disk.total)),
            files_free: volume.files_left().unwrap_or(in_blocks(disk.available)),
            block_size: BLOCK,
            fragment_size: BLOCK,
            name_max: Name::MAX as u32,
            ..Default::default()
        };
        let unique = self.take(id).tracked.unique;
        self.device.reply(unique, Ok(figures.as_bytes()));
    }

    /// Has a sync give `EACCES` in place of success, since nothing shows which losses it should report.
    pub fn refuse_sync(&mut self, id: CallId) {
        let request = self.unanswered.get_mut(&id).expect("the sync is unanswered");
        request.awaits = Awaits::Sync(Err(Errno::EACCES));
    }

    /// Answers a [`Sync`](super::Request::Sync).
    pub fn answer_sync(&mut self, id: CallId, outcome: Result<(), EioCause>) {
        let Unanswered { tracked, awaits } = self.take(id);
        let body = match (outcome, awaits) {
            (Err(cause), _) => {
                self.fail_stop.before_error(tracked.tid, Errno::EIO);
                Err(cause.report(tracked.file, tracked.tid))
            }
            (Ok(()), Awaits::Sync(reply)) => reply.map(|()| &[][..]),
            (Ok(()), _) => panic!("request {id} is not a sync"),
        };
        self.device.reply(tracked.unique, body);
    }
}

/// A shard's callbacks, plus the files of unanswered requests. A request that registers a callback
/// may still be on its way to the shard, and its file must stay tracked meanwhile.
struct WithRequests<'a, W>(&'a W, &'a Table);

impl<W: CallbackView> CallbackView for WithRequests<'_, W> {
    fn shard(&self) -> ShardId {
        self.0.shard()
    }

    fn covers(&self, file: FileId) -> bool {
        self.0.covers(file) || self.1.values().any(|request| request.tracked.file == file)
    }

    fn until(&self, volume: VolumeId) -> Instant {
        self.0.until(volume)
    }

    fn is_unaffected(&self, file: FileId, lapse: Instant) -> bool {
        self.0.is_unaffected(file, lapse)
    }

    fn lease_term(&self, volume: VolumeId) -> emberfs_types::LeaseTerm {
        self.0.lease_term(volume)
    }
}
