//! What the server asks of its shard.

use std::collections::VecDeque;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use emberfs_shm::Wakeup;
use emberfs_types::{Call, CallId, FileId, Handle, Instant, ProcessId};

use crate::Loss;

/// Something that the shard must do. It must take all of these before it gives the engine a call from
/// anywhere else.
pub enum Output {
    /// Tell the engine of a loss.
    Loss(Loss),
    /// Tell the engine that a process has got a channel. The descriptor is its pidfd.
    NewProcess(ProcessId, Arc<OwnedFd>),
    /// Give the engine a call, and its answer to [`crate::Server::handle_answer`].
    Call(CallId, Call),
    /// Call [`crate::Server::begin_walk`].
    Walk(CallId),
    /// Interrupt a wait for a lock.
    Interrupt(CallId),
    /// Have the engine cancel the unanswered changes of a process that is exiting.
    Exiting(ProcessId),
    /// Have the engine wait for the commit of the changes that a close covers. The answer goes to
    /// [`crate::Server::handle_answer`], or to the mount for a close that was [held](crate::Intercepted::Held).
    #[expect(missing_docs, reason = "the fields are those of the engine's `Close`")]
    Close { id: CallId, process: ProcessId, open: Option<(FileId, Handle)>, began: Instant },
    /// The same for the library's check of an exit or an `exec`, whose answer goes to the mount.
    #[expect(missing_docs, reason = "the fields are those of the engine's `Close`")]
    CheckExit { id: CallId, process: ProcessId, began: Instant },
    /// The same for the payment of a process's debt, which begins now.
    Payment(CallId, ProcessId),
    /// Raise the kernel's size of a file to the end of an append, and then call
    /// [`crate::Server::handle_raised`].
    RaiseSize(CallId, FileId, u64),
    /// Wake a process that has a reply.
    Wake(Wakeup),
    /// Tell the pacer of rebuilds how long processes say that their fsyncs took.
    SyncTimes(Vec<Duration>),
}

/// Outputs in the order in which they arose, except that a loss goes ahead of every call (R6), and that
/// walks begin last.
#[derive(Default)]
pub struct Outputs {
    queue: VecDeque<Output>,
    walks: VecDeque<CallId>,
}

impl Outputs {
    pub fn push(&mut self, output: Output) {
        match output {
            Output::Loss(_) => self.queue.push_front(output),
            Output::Walk(call) => self.walks.push_back(call),
            _ => self.queue.push_back(output),
        }
    }

    pub fn extend(&mut self, outputs: impl IntoIterator<Item = Output>) {
        for output in outputs {
            self.push(output);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty() && self.walks.is_empty()
    }

    pub fn pop(&mut self) -> Option<Output> {
        self.queue.pop_front().or_else(|| self.walks.pop_front().map(Output::Walk))
    }

    pub fn has_loss(&self) -> bool {
        matches!(self.queue.front(), Some(Output::Loss(_)))
    }
}
