//! What an engine asks of its daemon.

use emberfs_types::{
    Answer, Call, CallId, FileId, Invalidation, MapRequest, NodeId, PageCacheRole, Placement,
    ProcessId, ShardId, StoreJob, VolumeId,
};

use crate::message::{CloseCheck, RequestId};
use crate::{CommitWait, Inspection, Message, RefusedRead, Search};

/// Something for the daemon to do. Outputs are to be taken in the order given.
#[derive(Debug)]
pub enum Output {
    /// Answer a call.
    Answer(CallId, Answer),
    /// This engine will not answer a call, because it has turned out to concern a volume of
    /// another shard. Nothing has been done, and that shard's engine can be given the call.
    Forward(CallId, Box<Call>, PageCacheRole),
    /// Tell the kernel that a file has changed, before giving any later answer. Calls on other
    /// machines wait until the daemon reports back with [`Engine::handle_invalidated`](crate::Engine::handle_invalidated).
    Invalidation(Invalidation),
    /// Have every shard hand in, or decline, the changes that a process has begun through the
    /// library. Its lock is released only after the daemon has reported [`HostEvent::Drained`](crate::HostEvent::Drained).
    Drain(Drain),
    /// Give [`HostEvent::AwaitCommit`](crate::HostEvent::AwaitCommit) to the engine of this volume's shard, once that has
    /// been handed the writes that have been logged so far.
    AwaitCommit(CommitWait),
    /// Call [`Engine::wake_route`](crate::Engine::wake_route) on the engine of this volume's shard. This only
    /// saves time.
    Wake(VolumeId),
    /// Give this node's message to the engine of another shard. It may be lost.
    Relay(ShardId, NodeId, Message),
    /// A lock that calls are queueing for has changed hands. This is a hint for scheduling only.
    LockPassed,
    /// This process holds a lock file, and the next answer refuses its change for lack of room. Kill it first if it is in `fail_stop`.
    NoRoomUnderLock(ProcessId),
    /// Look at one process. Calls wait for [`HostEvent::Inspected`](crate::HostEvent::Inspected).
    Inspect(Inspection),
    /// Look at all processes, and report back with [`HostEvent::Searched`](crate::HostEvent::Searched).
    Search(Search),
    /// Report a process's exit like a caller's, although it may have made no call or may have exited already.
    Watch(ProcessId),
    /// Report [`HostEvent::SeenRefusal`](crate::HostEvent::SeenRefusal) before any later answer, unless its thread is in the
    /// library's upgrade of a descriptor, which keeps the error from the program.
    CheckRefusal(RefusedRead),
    /// Report [`HostEvent::NoSleepers`](crate::HostEvent::NoSleepers) if it is certain that no thread
    /// waits in the kernel behind this change.
    FindSleepers(QueueHead),
    /// Make every process wait for its next write to each file, and hand in what they have logged before
    /// any later message. Another node is opening a file to which they may log writes.
    StopLogging,
    /// Send a message. It may be lost.
    Send(NodeId, Message),
    /// Run a job on the shared area.
    Store(StoreJob),
    /// Ask the map.
    Map(MapRequest),
    /// Remember this map entry, and write it back if the map is restored without it.
    Remember(Box<Placement>),
    /// The shared area is beyond repair: start again with an empty one.
    StoreDamaged,
    /// Raise these events for the processes that [watch](crate::Engine::watch) files of this volume. Nothing
    /// waits for that.
    Watched(VolumeId, Vec<emberfs_types::WatchEvent>),
}

/// See [`Output::Drain`].
#[derive(Clone, Copy, Debug)]
pub struct Drain {
    /// The process, which is closing a locked file or has exited.
    pub process: ProcessId,
    /// A live holder's lock file is about to be removed. Each engine must first revoke
    /// what that process could still read without meeting its fence.
    pub(crate) follows_fence: bool,
    pub(crate) volume: VolumeId,
    pub(crate) id: RequestId,
    pub(crate) close_check: Option<CloseCheck>,
}

impl Drain {
    /// Whether the daemon is to hand in the requests that the kernel has queued, and no process is concerned.
    pub const fn is_of_mount(&self) -> bool {
        self.close_check.is_some()
    }
}

/// A change for which the kernel holds an inode's lock.
#[derive(Clone, Copy, Debug)]
pub struct QueueHead {
    pub(crate) id: CallId,
    /// The inode.
    pub file: FileId,
    /// False if the change shows that it is a regular file.
    pub may_be_directory: bool,
    /// The thread that makes the change.
    pub thread: u32,
}
