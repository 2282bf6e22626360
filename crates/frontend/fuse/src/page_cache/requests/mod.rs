//! The page cache checks on one request. The request may depend on a stale `i_size`, and its reply
//! may give the kernel a size or a page to cache.
//!
//! The session calls, in order: [`PageCache::track`], [`PageCache::check_call`],
//! [`PageCache::check_answer`] and [`PageCache::before_reply`].

mod answers;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use emberfs_host::now;
use emberfs_types::{
    Answer, Call, EioCause, Errno, FileId, Handle, Inode, Instant, Kind, Lock, LockMode, Name, Op,
    PageCacheRole, Reply, Timestamp,
};
use rustix::process::geteuid;

use super::inspection::{self, Stack, Syscall};
use super::poison::{LOOKUP_DIRECTORY, LOOKUP_DIRECTORY_ID, POISONED_SIZE, parse_lookup};
use super::programs::Use;
use super::protocol::Command;
use super::refreshes::RightsVersion;
use super::transfers::{Plan, Transfers};
use super::{CallbackView, PageCache};
use crate::abi::{self, opcode};
use crate::decode::Arguments;
use crate::device::SizeNeed;
use crate::directories::is_substitute;

/// How far from the end of a file a lock may be counted. The library's probes lie much further away.
const NEAR_POISONED_SIZE: u64 = 1 << 48;

/// A caller that is not asleep yet is inspected again after a quarter of the time that it has taken so
/// far, but at least after `INSPECT_PAUSE`. After `INSPECT_MAX` it counts as unknown.
pub const INSPECT_PAUSE: Duration = Duration::from_micros(50);
pub const INSPECT_MAX: Duration = Duration::from_secs(1);

/// How long after its request a call may still wait for a slow invalidation.
const AWAITING_SIZE: Duration = Duration::from_secs(3);

/// What is known of a request that has no reply yet.
#[derive(Debug)]
pub struct Tracked {
    /// The kernel's id for the request.
    pub unique: u64,
    /// The thread that waits.
    pub tid: u32,
    /// The file that the call names, which is the inode that `role` is about.
    pub file: FileId,
    pub role: PageCacheRole,
    /// See [`emberfs_host::Origin::lock_owner`].
    pub lock_owner: Option<emberfs_types::LockOwner>,
    /// It is a lookup or asks for attributes, so it holds no lock on its file and can safely be repeated.
    pub only_asks: bool,
    pub change: Change,
    /// Its file is open, and `ESTALE` can only mean that the file has been reclaimed nevertheless.
    pub uses_open_file: bool,
    /// The handle through which it changes the contents of a file.
    pub writes_through: Option<emberfs_types::Handle>,
    pub needs_size: Option<SizeNeed>,
    purpose: Purpose,
    /// Since when the call has been waiting for its caller to be inspected, if it is.
    inspecting: Option<Instant>,
    /// It reads or writes, and has yet to be shown not to come from `io_uring`.
    unchecked: Option<UncheckedIo>,
    /// The file whose size the kernel will take from the reply, whatever it has heard since.
    resizes: Option<FileId>,
    /// The mode and owner in its answer, if the kernel had yet to keep them.
    awaited_rights: Option<RightsVersion>,
}

#[derive(Clone, Copy, Debug)]
struct UncheckedIo {
    since: Instant,
    /// With `O_NONBLOCK`, `io_uring` makes its calls in the submitter's thread, without a probe.
    is_nonblocking: bool,
}

#[derive(Debug)]
enum Purpose {
    /// A step of an `open`, for a descriptor that `reads`, of a file that the kernel has `found`.
    Open {
        reads: bool,
        found: bool,
    },
    /// A read that bypasses the cache.
    Read,
    /// Such a read, with the kernel's length and the greater one that the engine is asked for.
    ReadAhead {
        offset: u64,
        lens: [u32; 2],
    },
    /// Such a read, whose bytes an earlier one has brought.
    ReadEarlier(Bytes),
    /// A read whose bytes the kernel will cache.
    ReadPages(Call),
    /// A write, which the kernel believes to end at `end`.
    Write {
        call: Call,
        end: u64,
    },
    /// A lookup by the invalidator, with its nonce.
    InvalidatorLookup(Call, i64),
    /// The size of a file, before a lock that the kernel may have counted from the old `size`.
    SizeBeforeLock {
        lock: Call,
        size: Option<u64>,
        is_interrupted: bool,
    },
    /// Such a lock on a file whose size has changed, while the invalidator inspects its caller.
    InspectingLock {
        since: Instant,
        is_interrupted: bool,
    },
    /// The attributes of the invalidator's own directory.
    LookupDirectory,
    /// An `fsync` or a `stat`. The kernel discards attributes if it has been told anything since it
    /// asked for them, so its own size must be right by the time of the reply.
    SyncOrStat,
    /// Attributes for a seek from the end, which then uses the kernel's own size.
    Seek,
    /// A truncation. The kernel makes one by itself when an asynchronous write fails.
    Truncate(Call),
    /// An `fallocate`, after which the kernel's size is at least this.
    Extend(u64),
    /// The size after a truncation that got this answer, and that crossed another change.
    SizeAfterTruncate(Answer),
    Other,
}

/// How far a request has got with changing a file or a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    None,
    /// Its present call is a change.
    Asked,
    /// The engine has made a change for it.
    Made,
}

impl Change {
    pub const fn of(op: &Op) -> Self {
        if op.mutates() && !matches!(op, Op::Lock { .. }) { Self::Asked } else { Self::None }
    }
}

/// What the session must do with a request next.
#[must_use]
pub enum Next {
    /// Have the engine make this call.
    Call(Call),
    /// Give the call to [`PageCache::check_call`] again at this time.
    Inspecting(Call, Instant),
    /// Keep the answer, and call [`PageCache::retry`] after each tick, at the latest at this time.
    Defer(Answer, Instant),
    /// Reply with this answer.
    Reply(Answer),
}

impl Tracked {
    /// For a request that has nothing to do with the page cache.
    pub const fn plain(unique: u64, tid: u32, file: FileId) -> Self {
        let (role, purpose) = (PageCacheRole::Uncached, Purpose::Other);
        Self {
            unique,
            tid,
            file,
            role,
            lock_owner: None,
            only_asks: false,
            change: Change::None,
            uses_open_file: false,
            writes_through: None,
            needs_size: None,
            purpose,
            inspecting: None,
            unchecked: None,
            resizes: None,
            awaited_rights: None,
        }
    }

    /// For one step of an `open`. `found` says that the kernel has looked the file up already.
    pub fn open_step(unique: u64, tid: u32, call: &Call, reads: bool, found: bool) -> Self {
        let opens = matches!(call.op, Op::Open { .. } | Op::Create(_));
        let role = if opens { PageCacheRole::Cached } else { PageCacheRole::Uncached };
        let purpose = Purpose::Open { reads, found };
        Self { role, purpose, change: Change::of(&call.op), ..Self::plain(unique, tid, call.file) }
    }

    /// Notes that a signal has reached the caller. The engine knows of a wait for a lock only once it
    /// has been given that call.
    pub const fn interrupt(&mut self) {
        if let Purpose::SizeBeforeLock { is_interrupted, .. }
        | Purpose::InspectingLock { is_interrupted, .. } = &mut self.purpose
        {
            *is_interrupted = true;
        }
    }

    fn expired(&self) -> Next {
        Next::Reply(Err(EioCause::LeaseExpiring.report(self.file, self.tid)))
    }
}

impl PageCache {
    /// Begins to track a request that is a single call. An error is the request's answer.
    #[expect(clippy::too_many_lines, reason = "it has an arm for each kind of request")]
    pub(crate) fn track(
        &mut self,
        header: &abi::InHeader,
        mut args: Arguments,
        call: &mut Call,
    ) -> Result<Tracked, Errno> {
        let (tracker, file) = (&mut self.tracker, call.file);
        let is_io = matches!(header.opcode, opcode::READ | opcode::WRITE);
        let io: Option<abi::IoIn> = if is_io { args.take().ok() } else { None };
        let is_invalidator = tracker.is_invalidator(call.caller.process.pid);
        let direct = io
            .filter(|io| header.opcode == opcode::WRITE || io.io_flags & abi::READ_LOCKOWNER != 0);
        let is_main_thread = header.pid == call.caller.process.pid;
        if direct.is_some() && !is_main_thread && inspection::is_uring_thread(header.pid) {
            return Err(Errno::EOPNOTSUPP);
        }
        let unchecked = direct.map(|io| UncheckedIo {
            since: now(),
            is_nonblocking: io.flags & libc::O_NONBLOCK != 0,
        });
        // A watch on a directory's substitute would hear nothing.
        let mut is_suspect = header.opcode == opcode::GETATTR && is_substitute(header.node);
        let is_lookup_directory =
            |name: &Name| file == FileId::ROOT && name.as_bytes() == LOOKUP_DIRECTORY.as_bytes();
        let (role, purpose) = match (&call.op, io) {
            // The kernel would forget the name if anybody were told that it does not exist.
            (Op::Lookup(name), _) if is_lookup_directory(name) => {
                (PageCacheRole::Uncached, Purpose::LookupDirectory)
            }
            (Op::Remove { name, .. } | Op::Rename { name, .. }, _) if is_lookup_directory(name) => {
                return Err(Errno::EPERM);
            }
            (Op::GetAttr, _) if file == LOOKUP_DIRECTORY_ID => {
                (PageCacheRole::Uncached, Purpose::LookupDirectory)
            }
            (Op::Read { .. }, Some(io)) if io.io_flags & abi::READ_LOCKOWNER == 0 => {
                // With a backing file no mapping exists, and this read is for overlayfs or its like.
                let may_lack_backing =
                    self.features.backing.is_none() || tracker.may_lack_backing(file);
                if self.features.refuses_mappings && may_lack_backing {
                    return Err(Errno::EINVAL);
                }
                // Only a mapping may bring a file into the cache. The file is tracked once it has.
                is_suspect = !tracker.has_pages(file);
                (PageCacheRole::Cached, Purpose::ReadPages(call.clone()))
            }
            (Op::Read { .. }, _) => {
                (PageCacheRole::Uncached, plan_read(&mut self.transfers, header, call)?)
            }
            (Op::Write(write), Some(io)) => {
                let end = io.offset.saturating_add(write.data.len() as u64);
                tracker.add_handle(file, Handle(io.fh), None);
                let role = if write.offset.is_some() {
                    is_suspect |= tracker.was_crossed(file);
                    PageCacheRole::MayAppend
                } else {
                    // It may have `RWF_NOAPPEND`.
                    is_suspect |= !tracker.is_latest_size(file, io.offset);
                    PageCacheRole::Uncached
                };
                (role, Purpose::Write { call: call.clone(), end })
            }
            (Op::SetAttr(change), _) if change.size.is_some() => {
                if !self.programs.allows(file, Use::Write) {
                    return Err(Errno::ETXTBSY);
                }
                tracker.truncating(file);
                if let Some(handle) = call.handle {
                    tracker.add_handle(file, handle, None);
                    is_suspect = true;
                }
                (PageCacheRole::Uncached, Purpose::Truncate(call.clone()))
            }
            (&Op::Allocate { offset, len, grow: true, .. }, _) => {
                if let Some(handle) = call.handle {
                    tracker.add_handle(file, handle, None);
                }
                tracker.extending(file);
                (PageCacheRole::Uncached, Purpose::Extend(offset.saturating_add(len)))
            }
            // The request does not say whether its range was counted from `SEEK_END`.
            (Op::Lock { lock, .. } | Op::TestLock(lock), _)
                if may_count_from_end(lock) && tracker.may_have_old_size(file) =>
            {
                let (lock, size) = (call.clone(), tracker.latest_size(file));
                tracker.repeat_refresh(file);
                (call.op, call.handle) = (Op::GetAttr, None);
                let purpose = Purpose::SizeBeforeLock { lock, size, is_interrupted: false };
                (PageCacheRole::Uncached, purpose)
            }
            // The kernel checks `fchmod` against the owner that it has cached.
            (Op::Open { .. }, _) if header.opcode == opcode::OPENDIR => {
                (PageCacheRole::Cached, Purpose::Other)
            }
            (Op::Release, _) => {
                if let Some(handle) = call.handle {
                    tracker.remove_handle(file, handle);
                    if self.programs.remove(handle) {
                        tracker.send(Command::SetUse(handle, None));
                    }
                }
                (PageCacheRole::Uncached, Purpose::Other)
            }
            // Of an open file, only the gate asks.
            (Op::GetAttr, _) if is_invalidator && !tracker.is_tracked(file) => {
                (PageCacheRole::Bypassed, Purpose::Other)
            }
            (Op::GetAttr, _) if call.handle.is_some() => (PageCacheRole::Uncached, Purpose::Seek),
            (Op::GetAttr | Op::Sync, _) => (PageCacheRole::Uncached, Purpose::SyncOrStat),
            (Op::Lookup(name), _) if is_invalidator => {
                let wanted = parse_lookup(name.as_bytes());
                let wanted = wanted.filter(|&(file, _)| !tracker.puts_off_lookup(file));
                let (file, nonce) = wanted.ok_or(Errno::ENOENT)?;
                (call.file, call.op) = (file, Op::GetAttr);
                call.caller.recipient = emberfs_types::Recipient::Invalidator;
                (PageCacheRole::Bypassed, Purpose::InvalidatorLookup(call.clone(), nonce))
            }
            _ => (PageCacheRole::Uncached, Purpose::Other),
        };
        let (unique, tid, inspecting) = (header.unique, header.pid, is_suspect.then(now));
        let uses_open_file = tracker.is_open(call.file) && call.caller.premise.is_none();
        // The gate asks on behalf of a call that uses the size.
        let needs_size = matches!(purpose, Purpose::Seek)
            || is_invalidator && matches!(purpose, Purpose::SyncOrStat);
        let resizes = tracker.note_request(call, unique, tid);
        Ok(Tracked {
            unique,
            tid,
            file: call.file,
            role,
            lock_owner: None,
            only_asks: false,
            change: Change::None,
            uses_open_file,
            writes_through: None,
            needs_size: needs_size.then(|| SizeNeed { tid, until: now() + AWAITING_SIZE }),
            purpose,
            inspecting,
            unchecked,
            resizes,
            awaited_rights: None,
        })
    }

    /// Must see each further step of an `open`. The last gives the kernel the size of a file that it took for missing.
    pub(crate) fn track_step(&mut self, request: &mut Tracked, call: &Call) {
        if let (Purpose::Open { found: false, .. }, Op::Open { .. }) = (&request.purpose, &call.op)
        {
            self.tracker.note_creation(call.file, request.unique, request.tid);
            request.resizes = Some(call.file);
        }
    }

    /// Must see every answer before [`Self::before_reply`]. Gives a flag to set when the reply is delivered.
    pub(crate) fn answer_late(
        &mut self,
        request: &Tracked,
        answer: &mut Answer,
    ) -> Option<Arc<AtomicBool>> {
        let found = if let Ok(Reply::Found(_, inode)) = answer { Some(inode) } else { None };
        self.tracker.answer_late(request.resizes?, request.unique, found)
    }

    /// Stops a call that rests on a size which the kernel may have wrong.
    pub(crate) fn check_call(
        &mut self,
        request: &mut Tracked,
        call: Call,
        callbacks: &impl CallbackView,
    ) -> Next {
        if let Some(io) = request.unchecked.take() {
            let waited = now() - io.since;
            let is_refused = match inspection::stack(request.tid) {
                Stack::Uring => true,
                Stack::Other => false,
                Stack::Running if waited < INSPECT_MAX => {
                    request.unchecked = Some(io);
                    return Next::Inspecting(call, now() + INSPECT_PAUSE.max(waited / 4));
                }
                Stack::Running => io.is_nonblocking && !emberfs_host::is_uring_disabled(),
                Stack::Hidden => !emberfs_host::is_uring_disabled(),
            };
            if is_refused {
                return Next::Reply(Err(Errno::EOPNOTSUPP));
            }
        }
        match (&request.purpose, &call.op) {
            (Purpose::ReadEarlier(data), _) => Next::Reply(Ok(Reply::Data(data.clone()))),
            // No other user may search it, and so none can hold its lock.
            (Purpose::LookupDirectory, _) => {
                let directory = Inode::empty(Kind::Directory, 0o100, Timestamp::default());
                let directory = Inode { uid: geteuid().as_raw(), ..directory };
                Next::Reply(Ok(Reply::Found(LOOKUP_DIRECTORY_ID, directory)))
            }
            (&Purpose::InspectingLock { since, is_interrupted }, _) => {
                let inspected = &mut self.tracker.inspected_locks;
                if inspected.get(&request.unique) == Some(&None) && now() - since < INSPECT_MAX {
                    return Next::Inspecting(call, now() + INSPECT_PAUSE.max((now() - since) / 4));
                }
                request.purpose = Purpose::Other;
                match inspected.remove(&request.unique).flatten() {
                    _ if is_interrupted => Next::Reply(Err(Errno::EINTR)),
                    Some(false) => Next::Call(call),
                    _ => request.expired(),
                }
            }
            // The append could be made, but would leave its descriptor with a poisoned offset.
            (Purpose::Write { end, .. }, Op::Write(write))
                if *end == POISONED_SIZE + write.data.len() as u64 =>
            {
                request.expired()
            }
            (_, Op::SetAttr(change)) if change.size == Some(POISONED_SIZE) => request.expired(),
            // The kernel has counted the lock's range from the poisoned size, for `SEEK_END`.
            (_, Op::Lock { lock, .. } | Op::TestLock(lock))
                if lock.start.abs_diff(POISONED_SIZE) < NEAR_POISONED_SIZE =>
            {
                request.expired()
            }
            _ if request.inspecting.is_some() => self.inspect(request, call),
            // The engine can tell a stale size only for a file with a callback.
            _ if request.role == PageCacheRole::MayAppend && !callbacks.covers(call.file) => {
                self.inspect(request, call)
            }
            _ => Next::Call(call),
        }
    }

    /// Turns a request into what its system call meant, or refuses it.
    fn inspect(&mut self, request: &mut Tracked, mut call: Call) -> Next {
        let (syscall, now) = (inspection::inspect(request.tid), now());
        let waited = now - *request.inspecting.get_or_insert(now);
        if syscall.is_none() && waited < INSPECT_MAX {
            return Next::Inspecting(call, now + INSPECT_PAUSE.max(waited / 4));
        }
        request.inspecting = None;
        let (syscall, file) = (syscall.unwrap_or(Syscall::Unknown), call.file);
        if matches!(request.purpose, Purpose::ReadPages(_)) {
            // Most programs fall back to `read` on this error.
            if syscall == Syscall::Splice || inspection::is_uring_thread(request.tid) {
                return Next::Reply(Err(Errno::EINVAL));
            }
            self.tracker.track(file, true);
            return Next::Call(call);
        }
        request.role = PageCacheRole::Uncached;
        match (&request.purpose, &mut call.op, syscall) {
            (_, _, Syscall::Uring) | (Purpose::Truncate(_), _, Syscall::Submit) => {
                return Next::Reply(Err(Errno::EOPNOTSUPP));
            }
            (_, _, Syscall::Watch) if !inspection::is_walking_path(request.tid) => {
                return Next::Reply(Err(Errno::ESTALE));
            }
            (_, _, Syscall::Plain | Syscall::Splice) | (_, Op::Write(_), Syscall::Kernel) => {}
            (_, Op::Write(write), Syscall::Append) => write.offset = None,
            (Purpose::Write { end, .. }, Op::Write(write), _) if write.offset.is_none() => {
                let offset = end - write.data.len() as u64;
                if syscall == Syscall::NoAppend {
                    write.offset = Some(offset);
                } else if !self.tracker.may_be_cached_size(file, offset) {
                    // This must be `RWF_NOAPPEND`. But to overwrite an append would lose data.
                    self.tracker.invalidate_all(file, 0, true);
                    return Next::Reply(Err(Errno::EOPNOTSUPP));
                }
            }
            (_, op, Syscall::Submit | Syscall::Kernel | Syscall::Unknown)
                if op.offset().is_some_and(|at| self.tracker.may_be_cached_size(file, at)) =>
            {
                request.role = PageCacheRole::OnlyAtEnd;
            }
            _ => {}
        }
        Next::Call(call)
    }
}

/// Fits a read that bypasses the cache into its thread's transfer, if there is one.
fn plan_read(
    transfers: &mut Transfers,
    header: &abi::InHeader,
    call: &mut Call,
) -> Result<Purpose, Errno> {
    let Op::Read { offset, len } = call.op else { return Ok(Purpose::Read) };
    Ok(match transfers.plan((header.pid, header.unique), call.file, offset, len, now()) {
        Plan::CutShort if !inspection::is_plain_read(header.pid) => return Err(Errno::EINTR),
        Plan::AsAsked | Plan::CutShort => Purpose::Read,
        Plan::Answer(data) => Purpose::ReadEarlier(data),
        Plan::Widen(wide) => {
            call.op = Op::Read { offset, len: wide };
            Purpose::ReadAhead { offset, lens: [len, wide] }
        }
    })
}

/// Whether a stale size could have given a lock the wrong range. One on the whole file covers the right
/// range too, and the library's probes lie beyond any real size.
fn may_count_from_end(lock: &Lock) -> bool {
    lock.mode != LockMode::Unlocked
        && (lock.start, lock.end) != (0, Lock::END)
        && lock.start < 1 << 62
}
