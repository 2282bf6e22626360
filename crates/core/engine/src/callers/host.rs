//! The engine's two ways to the machine: the events that it is told of, and the questions that it may ask.

use std::sync::Arc;

use emberfs_types::descent::{Flag, Observed, Occasion, Parentage, Unknown};
use emberfs_types::{FileId, Handle, Instant, LockOwner, ProcessId, VolumeId};

use super::{Inspection, Search, Sighting};
use crate::{CommitWait, Drain, QueueHead, RefusedRead};

/// Answers questions about processes at once. What could wait for a process is asked by an
/// [`Output`](crate::Output) instead, and answered by a [`HostEvent`].
pub trait Host: Send + Sync {
    /// A process's present parent, and whether that has started it.
    fn parentage(&self, process: ProcessId) -> Observed<Parentage>;

    /// Gives a process [a head's marks](emberfs_types::descent::Marks::of_head), so that its later orphans are known for such.
    /// Returns the flag that it now has.
    fn mark(&self, process: ProcessId, occasion: Occasion) -> Result<Flag, Unknown>;

    /// The [rank](Sighting::rank) of the machine's newest process.
    fn newest_rank(&self) -> Option<u64> {
        None
    }

    /// The earliest time at which a caller can have started. This is asked only after the recovery table has been full.
    fn start(&self, process: ProcessId) -> Option<Instant>;

    /// Whether a process has let go of its descriptors.
    fn is_exiting(&self, process: ProcessId) -> bool;

    /// Whether the daemon has started a process, which then only borrows descriptors in order to inspect them.
    fn is_prober(&self, _: ProcessId) -> bool {
        false
    }
}

/// Asks the kernel about a process that uses the library.
pub trait ProcessProbe: Send + Sync {
    /// Whether its parent can reap it. This is asked for each change, and must be cheap.
    fn has_exited(&self) -> bool;
    /// Whether it has let go of its descriptors. That comes earlier, and the reader of its pipe can see it.
    fn is_exiting(&self) -> bool;
}

/// What the daemon finds out about local processes.
pub enum HostEvent {
    /// A process has a new channel of the library to this shard, perhaps because `exec` has ended its other threads.
    Connected(ProcessId, Arc<dyn ProcessProbe>),
    /// Whether the end of such a process's program will come as a [`Close`](crate::Close). If not, its changes
    /// through the kernel are committed before they return.
    ExitGuard(ProcessId, bool),
    /// The name that the kernel gives a process as the owner of its `fcntl` locks.
    LockOwner(ProcessId, LockOwner),
    /// A process's program is ending, so its unanswered changes through the library are cancelled. Each is
    /// answered once it has been made or never will be, or at its deadline.
    Exiting(ProcessId),
    /// A process has exited, and its logs have been handed in.
    Exited(ProcessId),
    /// The library has handed this shard all that an [`Output::Drain`](crate::Output::Drain) asks for.
    Draining(Drain),
    /// That is so in every shard.
    Drained(Drain),
    /// Another shard's [`Output::AwaitCommit`](crate::Output::AwaitCommit), or this one's.
    AwaitCommit(CommitWait),
    /// The answer to an [`Output::Inspect`](crate::Output::Inspect).
    Inspected(Inspection, Sighting),
    /// The answer to an [`Output::Search`](crate::Output::Search).
    Searched(Search, Vec<Sighting>),
    /// Nobody has this open file of an ended mount any more, which the kernel does not report.
    LastClose(Handle),
    /// A process has closed a descriptor for this open file at this time, while no daemon ran.
    RefusedClose(ProcessId, Handle, Instant),
    /// The call of an [`Output::CheckRefusal`](crate::Output::CheckRefusal) was the program's own.
    SeenRefusal(RefusedRead),
    /// The answer to [`Output::FindSleepers`](crate::Output::FindSleepers). The change then need not keep an older
    /// call's deadline. Nor can it have waited itself before this time, at which its thread started.
    NoSleepers(QueueHead, Instant),
    /// An earlier daemon may not have made a logged write.
    LostWrite(ProcessId, FileId),
    /// A process gets `EIO`, from the library or while no daemon ran, for a change that may or may not be made.
    Doubt(ProcessId, VolumeId),
    /// The mount is about to give `EIO` for a change that this engine still has. The locks that it may have
    /// relied on do not pass on until the change has ended.
    Abandoned(ProcessId, VolumeId),
    /// The mount or the library has itself failed a write through this handle with `EIO`.
    FailedWrite(Handle),
}

/// A host on which no process has started another, for tests and benchmarks.
pub struct Unrelated;

impl Host for Unrelated {
    fn parentage(&self, _: ProcessId) -> Observed<Parentage> {
        Ok(Some(Parentage::default()))
    }

    fn mark(&self, _: ProcessId, _: Occasion) -> Result<Flag, Unknown> {
        Ok(Flag::Marked)
    }

    fn start(&self, process: ProcessId) -> Option<Instant> {
        Some(Instant(process.started))
    }

    fn is_exiting(&self, _: ProcessId) -> bool {
        false
    }
}
