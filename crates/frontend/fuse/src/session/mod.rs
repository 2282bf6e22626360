//! The FUSE session of one daemon.
//!
//! Every request that is read gets exactly one reply, in any order and after any delay. If the
//! daemon dies first, the next daemon has the kernel resend the request.
//!
//! A resent change may already have been made, and so fails. But a daemon that stops in good order
//! tells the next one which requests it only [postponed](Session::postpone_new_requests).

mod abandon;
mod answer;
mod receive;

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::path::Path;

use emberfs_host::{FailStop, Origin};
use emberfs_types::{
    Answer, Arrival, Call, CallId, Caller, Errno, FileId, Handle, Instant, PageCacheRole,
    ProcessId, R_OK, VolumeId,
};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::device::{Device, PendingReply};
use crate::directories::Directories;
use crate::encode::ReplyKind;
use crate::exports::Exports;
use crate::inode_queues::InodeQueues;
use crate::inotify::Inotify;
use crate::link_counts::LinkCounts;
use crate::lookups::Lookups;
use crate::opening::Opening;
use crate::page_cache::{PageCache, Tracked};
use crate::path_searches::PathSearches;
use crate::rename_queue::RenameQueue;
use crate::write_budget::{Charge, WriteBudget};
use crate::{Features, abi};
use abandon::Holder;
pub use abandon::StallView;
pub use answer::Space;
pub use receive::{RawRequest, Reader};

/// A request from the kernel. The top bit of its [`CallId`] is always clear.
#[derive(Debug)]
pub enum Request {
    /// To be answered with [`Session::answer`].
    Call(CallId, Call),
    /// A signal has reached the process that waits for this call, which still needs its answer.
    Interrupt(CallId),
    /// To be answered with [`Session::answer_statfs`].
    StatFs(CallId, VolumeId),
    /// A wait for the commit of every change that has returned on this machine, to be answered with
    /// [`Session::answer_sync`]. It has its process and file if an error can be given, as by `syncfs`.
    Sync(CallId, Option<(ProcessId, FileId, Option<emberfs_types::Handle>)>),
    /// The same from the kernel, with the process and the thread that are [in some kind of sync](crate::kernel_sync).
    KernelSync(CallId, ProcessId, u32),
    /// The library has added an inotify watch on this file. It needs no answer.
    Watch(FileId),
}

/// The daemon's end of the mount. As a descriptor, it is readable while requests are waiting.
#[derive(Debug)]
pub struct Session {
    device: Device,
    reply: Vec<u8>,
    unanswered: Table,
    page_cache: PageCache,
    write_budget: WriteBudget,
    directories: Directories,
    lookups: Lookups,
    exports: Exports,
    searches: PathSearches,
    inotify: Inotify,
    link_counts: LinkCounts,
    inode_queues: InodeQueues<Holder>,
    renames: RenameQueue<Holder>,
    /// Answers that got [`Defer`](crate::page_cache::Next::Defer), each with its deadline.
    deferred: Vec<(CallId, Answer, Instant)>,
    /// Calls that got [`Inspecting`](crate::page_cache::Next::Inspecting), each with the time at which to check it again.
    inspecting: Vec<(CallId, Call, Instant)>,
    /// Replies for [`Self::take_replies`].
    replies: Vec<PendingReply>,
    /// Volumes for [`Self::pop_unreported_change`].
    unreported: Vec<VolumeId>,
    /// The handles through which a write has got `EIO`, until their shards take them.
    failed_writes: Vec<(VolumeId, Handle)>,
    fail_stop: FailStop,
    /// The requests that the previous session postponed.
    inherited: FxHashSet<CallId>,
    /// The requests that this session has postponed, once it has begun to.
    postponed: Option<Vec<CallId>>,
}

/// Bounded by the kernel: one for each waiting thread, and its limit on background requests.
type Table = FxHashMap<CallId, Unanswered>;

#[derive(Debug)]
struct Unanswered {
    tracked: Tracked,
    awaits: Awaits,
}

#[derive(Debug)]
enum Awaits {
    Reply(ReplyKind, #[expect(dead_code, reason = "it is held until the reply")] Option<Charge>),
    Step(Opening, Caller, Arrival),
    Space,
    /// With the reply that says that the changes are committed.
    Sync(Result<(), Errno>),
}

impl Session {
    /// Starts serving, given a copy of the descriptor that [`crate::mount()`] gave. Any earlier
    /// session must be gone. What it left unanswered comes first, as [`Arrival::Repeated`].
    pub fn resume(device: OwnedFd, features: Features) -> io::Result<Self> {
        let device = Device::new(device)?;
        device.resend().map(|()| Self::reading(device, features))
    }

    fn reading(device: Device, features: Features) -> Self {
        let unanswered = FxHashMap::default();
        Self {
            page_cache: PageCache::new(device.as_fd().as_raw_fd(), features),
            directories: Directories::default(),
            lookups: Lookups::default(),
            exports: Exports::default(),
            searches: PathSearches::default(),
            inotify: Inotify::default(),
            link_counts: LinkCounts::default(),
            inode_queues: InodeQueues::default(),
            renames: RenameQueue::default(),
            device,
            reply: Vec::new(),
            write_budget: WriteBudget::default(),
            unanswered,
            deferred: Vec::new(),
            inspecting: Vec::new(),
            replies: Vec::new(),
            unreported: Vec::new(),
            failed_writes: Vec::new(),
            fail_stop: FailStop::default(),
            inherited: FxHashSet::default(),
            postponed: None,
        }
    }

    /// Has these programs killed in place of giving them `EIO`.
    #[must_use]
    pub fn with_fail_stop(self, fail_stop: FailStop) -> Self {
        Self { fail_stop, ..self }
    }

    /// Learns from the last daemon which directories the kernel has cached and which transfers are under way,
    /// and records them for the next.
    pub fn keep_state_in(&mut self, runtime_dir: &Path) -> io::Result<()> {
        self.directories = Directories::open(runtime_dir)?;
        self.page_cache.keep_transfers_in(runtime_dir)
    }

    /// The page cache workarounds, through which the daemon invalidates changes that bypassed the
    /// kernel.
    pub const fn page_cache(&mut self) -> &mut PageCache {
        &mut self.page_cache
    }

    /// The processes that may have added an inotify watch, for [`crate::Watches::find`].
    pub fn suspects(&self) -> std::sync::Arc<crate::Suspects> {
        self.inotify.suspects.clone()
    }

    /// What an unanswered call means for the kernel's cache of its file. That is nothing if the call
    /// has been redirected to another file than the kernel named.
    pub fn role(&self, id: CallId, call: &Call) -> PageCacheRole {
        let Tracked { file, role, .. } = self.unanswered[&id].tracked;
        if file == call.file { role } else { PageCacheRole::Bypassed }
    }

    /// What the kernel's request says beyond its call.
    pub fn origin(&self, id: CallId) -> Origin {
        let request = &self.unanswered[&id];
        let access = match &request.awaits {
            Awaits::Step(opening, ..) => opening.access(),
            _ => R_OK,
        };
        Origin { thread: request.tracked.tid, access, lock_owner: request.tracked.lock_owner }
    }

    /// Has an open give the kernel a handle that the engine already has on `file`.
    pub fn adopt(&mut self, id: CallId, file: FileId, handle: Handle) {
        let request = self.unanswered.get_mut(&id).expect("the call is unanswered");
        request.tracked.file = file;
        match &mut request.awaits {
            Awaits::Step(opening, ..) => opening.adopt(handle),
            awaits => *awaits = Awaits::Reply(ReplyKind::OpenDirectory(handle), None),
        }
    }

    /// The replies that have been queued since the last call. Whoever uses [`Self::answer`] must
    /// deliver them.
    pub fn take_replies(&mut self) -> impl Iterator<Item = PendingReply> {
        self.replies.drain(..)
    }

    /// Leaves a call for the next daemon to answer. Returns false if it has been answered.
    pub fn postpone(&mut self, id: CallId) -> bool {
        self.unanswered.remove(&id).is_some()
    }

    /// Leaves further requests for the next daemon, except those that calls in progress may be waiting
    /// for.
    pub fn postpone_new_requests(&mut self) {
        self.postponed = Some(Vec::new());
    }

    /// The requests that have been postponed, and that no daemon has acted on.
    pub fn postponed(&self) -> &[CallId] {
        self.postponed.as_deref().unwrap_or_default()
    }

    /// Takes what the previous session had [postponed](Self::postponed). No later session may be
    /// given the same list.
    pub fn inherit(&mut self, postponed: impl IntoIterator<Item = CallId>) {
        self.inherited.extend(postponed);
    }

    /// Whether any request has been received and not yet answered.
    pub fn owes_answers(&self) -> bool {
        !self.unanswered.is_empty()
    }

    fn take(&mut self, id: CallId) -> Unanswered {
        self.unanswered.remove(&id).expect("a request is answered once")
    }
}

impl AsFd for Session {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.device.as_fd()
    }
}

fn step(
    unanswered: &mut Table,
    unique: u64,
    tid: u32,
    opening: Opening,
    caller: Caller,
    arrival: Arrival,
) -> Call {
    let (file, handle, op) = opening.call();
    let call = Call { caller: caller.clone(), file, handle, op, arrival };
    let found = opening.is_of_found_file();
    let tracked = Tracked::open_step(unique, tid, &call, opening.reads(), found);
    unanswered.insert(
        call_id(unique),
        Unanswered { tracked, awaits: Awaits::Step(opening, caller, arrival) },
    );
    call
}

const fn call_id(unique: u64) -> CallId {
    CallId(unique & !abi::RESENT)
}
