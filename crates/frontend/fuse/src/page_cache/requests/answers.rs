//! The checks on an answer, which may give the kernel a size or a page to cache.

use std::time::Duration;

use emberfs_host::now;
use emberfs_types::{
    Answer, Call, EioCause, Errno, FileId, Instant, Kind, LEASE_TERM, Op, PageCacheRole, Reply,
    VolumeId,
};

use super::{Next, Purpose, Tracked};
use crate::device::PendingReply;
use crate::page_cache::protocol::{Command, InFlightReply};
use crate::page_cache::sizes::Sizes;
use crate::page_cache::{PageCache, inspection};

/// A deferred answer waits until this long after its volume's callbacks have run out, which is when
/// the engine fails calls too (R11). But it always waits for at least `DEFER_MIN`.
const DEFER_PAST_EXPIRY: Duration = Duration::from_millis(800);
const DEFER_MIN: Duration = Duration::from_millis(900);

impl PageCache {
    /// Decides whether the engine's answer can go to the kernel now.
    pub(crate) fn check_answer(&mut self, request: &mut Tracked, answer: Answer) -> Next {
        let answer = match (&request.purpose, answer) {
            // The kernel would move the directory to that name. The invalidator knows another way to it.
            (Purpose::InvalidatorLookup(..), Ok(Reply::Found(_, inode)))
                if inode.kind == Kind::Directory =>
            {
                Err(Errno::EISDIR)
            }
            (&Purpose::ReadAhead { offset, lens }, Ok(Reply::Data(data))) => {
                request.purpose = Purpose::Read;
                Ok(Reply::Data(self.transfers.keep(
                    (request.tid, request.unique),
                    offset,
                    lens,
                    data,
                )))
            }
            (_, answer) => answer,
        };
        let has_failed = answer.is_err();
        let answer = match &request.purpose {
            Purpose::Write { call, .. }
                if answer == Err(Errno::EAGAIN) && request.role == PageCacheRole::MayAppend =>
            {
                request.inspecting = Some(now());
                return Next::Call(call.clone());
            }
            Purpose::SizeBeforeLock { lock, size, is_interrupted } => match answer {
                Ok(_) if *is_interrupted => Err(Errno::EINTR),
                Ok(Reply::Found(file, inode))
                    if !(Some(inode.size) == *size
                        && self.tracker.is_only_size(file, inode.size)) =>
                {
                    let (lock, &mut Tracked { tid, unique, .. }) = (lock.clone(), &mut *request);
                    self.tracker.send(Command::InspectLock { tid, unique });
                    self.tracker.inspected_locks.insert(unique, None);
                    request.purpose =
                        Purpose::InspectingLock { since: now(), is_interrupted: false };
                    return Next::Call(lock);
                }
                Ok(_) => {
                    let lock = lock.clone();
                    request.purpose = Purpose::Other;
                    return Next::Call(lock);
                }
                failed => failed,
            },
            // A lookup rules the offset out as the kernel's size, so that a later attempt succeeds.
            _ if answer == Err(Errno::EAGAIN) && request.role == PageCacheRole::OnlyAtEnd => {
                self.tracker.invalidate_all(request.file, 0, true);
                answer
            }
            // Another change was reported meanwhile. It may be older or newer, so ask for the size.
            Purpose::Truncate(call) if answer.is_ok() && self.tracker.truncating(call.file) => {
                let again = Call { op: Op::GetAttr, handle: None, ..call.clone() };
                (request.purpose, request.role) =
                    (Purpose::SizeAfterTruncate(answer), PageCacheRole::Bypassed);
                return Next::Call(again);
            }
            Purpose::SizeAfterTruncate(first) => answer.or_else(|_| first.clone()),
            _ => answer,
        };
        self.await_rights(request, &answer);
        match self.must_wait(request, &answer) {
            // Only a truncation outlives a failed step, which has used up the call's time (R11).
            Some(_) if has_failed => request.expired(),
            Some(until) => Next::Defer(answer, until),
            None if self.lacks_rights(request, &answer).is_some() => {
                Next::Defer(answer, now() + DEFER_MIN)
            }
            None => Next::Reply(answer),
        }
    }

    /// Notes whether the kernel has yet to keep the mode and owner that a lookup or a check has found.
    fn await_rights(&mut self, request: &mut Tracked, answer: &Answer) {
        if let Ok(Reply::Found(file, inode)) = answer
            && request.only_asks
            && request.role == PageCacheRole::Uncached
        {
            self.tracker.note_rights(*file, inode, false);
            request.awaited_rights = self.tracker.awaited_rights(*file);
        }
    }

    /// The file in an answer, if the kernel may go on to judge the caller by an earlier mode or owner of it.
    fn lacks_rights(&self, request: &Tracked, answer: &Answer) -> Option<FileId> {
        let (&Ok(Reply::Found(file, _)), Some(rights)) = (answer, request.awaited_rights) else {
            return None;
        };
        let is_lookup = matches!(request.purpose, Purpose::Other);
        let is_judged = !self.tracker.has_kept_rights(file, rights)
            && !matches!(request.purpose, Purpose::Seek)
            && inspection::is_judged_by_kernel(request.tid, is_lookup);
        is_judged.then_some(file)
    }

    /// Decides again about an answer that was deferred `until` some time.
    pub(crate) fn retry(
        &mut self,
        request: &Tracked,
        answer: Answer,
        until: Instant,
        now: Instant,
    ) -> Next {
        if let Some(file) = self.lacks_rights(request, &answer) {
            self.tracker.repeat_refresh(file);
            if now < until {
                return Next::Defer(answer, until);
            } else if self.tracker.has_missed_refresh(file) {
                return Next::Reply(Err(EioCause::Timeout.report(file, request.tid)));
            }
        }
        match (self.must_wait(request, &answer).is_some(), &request.purpose) {
            // The truncation may be waiting for an invalidation, and that for this page.
            (true, _)
                if self.would_be_padded(request, &answer)
                    && self.tracker.is_invalidating(request.file)
                    && self.tracker.is_truncating(request.file) =>
            {
                Next::Reply(Err(Errno::EAGAIN))
            }
            (true, _) if now < until => Next::Defer(answer, until),
            // The primary is answering again, and only the size is late. The bytes do not depend on it.
            (true, Purpose::Read) if self.tracker.expiring(request.file).is_none() => {
                Next::Reply(answer)
            }
            // A change that has been made must not be reported as failed.
            (true, _) if !matches!(answer, Ok(Reply::Written { .. } | Reply::Done)) => {
                request.expired()
            }
            // The kernel would cache these answers, and the file may have changed meanwhile.
            (false, Purpose::ReadPages(call) | Purpose::InvalidatorLookup(call, _)) => {
                Next::Call(call.clone())
            }
            _ => Next::Reply(answer),
        }
    }

    /// Whether the kernel may pad a short page with zeros, because it is truncating the file.
    ///
    /// Pages are read only for a mapping, in which the rest of the last page is zeros in any case.
    /// That read must not be refused, since it would raise `SIGBUS`.
    fn would_be_padded(&self, request: &Tracked, answer: &Answer) -> bool {
        const PAGE_MIN: usize = 4096;
        matches!(
            (&request.purpose, answer),
            (&Purpose::ReadPages(Call { op: Op::Read { offset, len }, .. }), Ok(Reply::Data(data)))
                if data.len() + PAGE_MIN <= len as usize && self.tracker.may_pad(request.file, offset + data.len() as u64)
        )
    }

    /// If the kernel's size would make an answer wrong, the time until which the answer may wait.
    fn must_wait(&mut self, request: &Tracked, answer: &Answer) -> Option<Instant> {
        if self.would_be_padded(request, answer) {
            return Some(now() + LEASE_TERM + DEFER_PAST_EXPIRY);
        }
        let (tracker, &Tracked { unique, file, .. }) = (&mut self.tracker, request);
        let (file, waits) = match (&request.purpose, answer.as_ref().ok()?) {
            // The kernel goes on to use its size: for the offset, or to tell data from padding.
            (Purpose::Seek | Purpose::ReadPages(_), _) if tracker.is_tracked(file) => {
                let waits = tracker.may_be_stale(file) || {
                    let reply = InFlightReply { file, unique, device: self.device };
                    // A thread need not wait for its read-ahead, and gets `SIGBUS` for a page that fails.
                    tracker.send(match request.purpose {
                        Purpose::Seek => Command::ReplyingTo(reply, request.tid),
                        _ => Command::Replying(reply),
                    });
                    tracker.may_be_stale(file)
                };
                (file, waits)
            }
            // An open cannot be taken back.
            (Purpose::Open { .. }, _) => return None,
            // A caller who has had an answer about an open file must be able to append to it.
            (Purpose::Write { .. } | Purpose::SyncOrStat | Purpose::Read, _) => {
                (file, tracker.may_be_stale(file))
            }
            // The reply would give the kernel a size to cache.
            (_, &Reply::Found(file, _)) => (file, tracker.expiring(file).is_some()),
            _ => return None,
        };
        let deadline = waits.then(|| tracker.expiring(file).unwrap_or_default())?;
        Some(
            (tracker.longest_expiry(file.volume, deadline) + DEFER_PAST_EXPIRY)
                .max(now() + DEFER_MIN),
        )
    }

    /// Notes what an answer will leave in the kernel's cache, and corrects the size in it if need be.
    /// If the reply must wait for an invalidation, returns the queue to put it in.
    pub(crate) fn before_reply(
        &mut self,
        request: &Tracked,
        answer: &mut Answer,
    ) -> Option<&mut Vec<PendingReply>> {
        let found = if let Ok(Reply::Found(_, inode)) = answer { Some(inode) } else { None };
        match (&request.purpose, found) {
            (Purpose::Truncate(_) | Purpose::SizeAfterTruncate(_), found) => {
                self.tracker.truncated(request.file, found);
            }
            (&Purpose::InvalidatorLookup(_, nonce), Some(inode)) => {
                inode.atime.seconds = nonce;
                self.tracker.limit_lookup(request.file, inode);
            }
            (Purpose::Extend(_), _) => self.tracker.extended(request.file),
            (Purpose::Write { .. }, _) => self.tracker.lift_size_limit(request.file),
            _ => {}
        }
        self.note_sizes(request, answer);
        self.note_rights(request, answer);
        let is_write = matches!(request.purpose, Purpose::Write { .. });
        let awaited = self.note_reply(request, answer.as_ref().ok()?).or_else(|| {
            (is_write && self.tracker.is_taking_rights(request.file)).then_some(request.file)
        })?;
        self.tracker.held_replies(awaited)
    }

    /// Corrects the kernel's size after a write that it believes to have failed.
    pub(crate) fn forget_size(&mut self, file: FileId) {
        self.tracker.invalidate_all(file, 0, true);
    }

    /// Notes the mode and owner in an answer.
    fn note_rights(&mut self, request: &Tracked, answer: &Answer) {
        let Ok(Reply::Found(file, inode)) = answer else { return };
        let is_kept = match request.purpose {
            // The invalidator may have given up.
            Purpose::InvalidatorLookup(..) => return,
            // They were noted before the answer was deferred, and may be old by now.
            _ if request.awaited_rights.is_some() => return,
            // Nothing here has been writing to a file that was not open.
            Purpose::Open { .. } => !self.tracker.knows_rights(*file),
            Purpose::Truncate(_) | Purpose::SizeAfterTruncate(_) => true,
            _ => request.resizes.is_some(),
        };
        self.tracker.note_rights(*file, inode, is_kept);
    }

    /// Notes the sizes that the kernel may have once it has an answer.
    fn note_sizes(&mut self, request: &Tracked, answer: &Answer) {
        let (tracker, &Tracked { file, ref purpose, .. }) = (&mut self.tracker, request);
        match (purpose, answer) {
            (_, Ok(Reply::Found(found, inode))) => {
                tracker.update_sizes(*found, |sizes| sizes.told(inode.size));
            }
            (&(Purpose::Write { end, .. } | Purpose::Extend(end)), Ok(_)) => {
                tracker.update_sizes(file, |sizes| sizes.extended(end));
            }
            (
                &Purpose::ReadPages(Call { op: Op::Read { offset, len }, .. }),
                Ok(Reply::Data(data)),
            ) if data.len() < len as usize => {
                tracker.update_sizes(file, |sizes| sizes.told(offset + data.len() as u64));
            }
            _ => {}
        }
        match purpose {
            Purpose::InvalidatorLookup(..) if answer.is_ok() => {
                tracker.note_lookup(file);
            }
            Purpose::Write { .. } | Purpose::Truncate(_) | Purpose::SizeAfterTruncate(_) => {
                tracker.update_sizes(file, Sizes::locked);
            }
            _ => {}
        }
    }

    /// Tells the kernel of a size that it will not take from the reply itself. Returns the file whose
    /// invalidation the reply must wait for, if any.
    fn note_reply(&mut self, request: &Tracked, reply: &Reply) -> Option<FileId> {
        let (tracker, purpose) = (&mut self.tracker, &request.purpose);
        if let (Purpose::Open { reads: true, .. }, PageCacheRole::Cached, &Reply::Found(file, _)) =
            (purpose, request.role, reply)
            && file.volume != VolumeId::RESERVED
        {
            tracker.track(file, false);
        }
        match (purpose, reply) {
            (
                &Purpose::ReadPages(Call { file, op: Op::Read { offset, len }, .. }),
                Reply::Data(data),
            ) if data.len() < len as usize => tracker.limit_size(file, offset + data.len() as u64),
            (Purpose::Write { call, end: believed }, &Reply::Written { end })
                if end > *believed =>
            {
                tracker.invalidate_all(call.file, end, false);
                // The caller may at once `sendfile` what it has appended, which lies beyond `i_size`.
                return tracker.is_tracked(call.file).then_some(call.file);
            }
            (Purpose::Open { found: true, .. }, &Reply::Found(file, inode)) => {
                tracker.opened(file, inode.size);
                return Some(file);
            }
            // Until the kernel has this reply it writes no page back, and so may be unable to drop one.
            // So with pages it is held only if an invalidation would otherwise raise the size afterwards.
            (Purpose::Truncate(_) | Purpose::SizeAfterTruncate(_), &Reply::Found(file, _)) => {
                return tracker.is_truncating(file).then_some(file);
            }
            (_, &Reply::Found(file, inode)) if inode.kind == Kind::File => {
                tracker.note_size(file, inode.size);
                // The kernel would raise its size first, and drop the padded page only afterwards.
                if matches!(purpose, Purpose::Other) && tracker.has_pages(file) {
                    return Some(file);
                }
            }
            _ => {}
        }
        matches!(purpose, Purpose::SyncOrStat | Purpose::Seek).then_some(request.file)
    }
}
