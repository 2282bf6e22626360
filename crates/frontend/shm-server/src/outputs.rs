//! What the server asks of its shard.

use std::collections::VecDeque;

use emberfs_shm::Wakeup;
use emberfs_types::{Call, CallId, FileId, ProcessId};

use crate::Loss;

/// Something that the shard must do. It must take all of these before it gives the engine a call from
/// anywhere else.
pub enum Output {
    /// Tell the engine of a loss.
    Loss(Loss),
    /// Tell the engine that a process has got a channel.
    NewProcess(ProcessId),
    /// Give the engine a call, and its answer to [`crate::Server::handle_answer`].
    Call(CallId, Call),
    /// Interrupt a wait for a lock.
    Interrupt(CallId),
    /// Let a close that was [held](crate::Intercepted::Held) succeed.
    Closed(CallId),
    /// Raise the kernel's size of a file to the end of an append, and then call
    /// [`crate::Server::handle_raised`].
    RaiseSize(CallId, FileId, u64),
    /// Wake a process that has a reply.
    Wake(Wakeup),
}

/// Outputs in the order in which they arose, except that a loss goes ahead of every call (R6).
#[derive(Default)]
pub struct Outputs(VecDeque<Output>);

impl Outputs {
    pub fn push(&mut self, output: Output) {
        match output {
            Output::Loss(_) => self.0.push_front(output),
            _ => self.0.push_back(output),
        }
    }

    pub fn extend(&mut self, outputs: impl IntoIterator<Item = Output>) {
        for output in outputs {
            self.push(output);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn pop(&mut self) -> Option<Output> {
        self.0.pop_front()
    }
}
