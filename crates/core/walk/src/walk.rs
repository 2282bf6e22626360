//! One system call on a path, from its start to its conclusion.
//!
//! Any lookup may have to wait for another node, so a walk is a future. It needs no executor: it is
//! polled once for each answer, and yields only to make its next call.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use emberfs_types::{Answer, Arrival, Call, Caller, Errno, FileId, Handle, Inode, Op};

use crate::walker::{Stop, Walker};
use crate::{Dentries, Directories, PathOp};

/// Who makes a walk, as the kernel reports it (R16).
#[derive(Clone, Default)]
pub struct Rights {
    /// The process, and its effective credentials.
    pub caller: Caller,
    /// Whether its real user and group are the caller's.
    pub is_real: bool,
    /// Its umask.
    pub umask: u16,
    /// Where its absolute paths enter the mount.
    pub point: Option<Arc<[u8]>>,
}

/// How a call on a path ends.
#[derive(Debug, PartialEq, Eq)]
pub enum Conclusion {
    /// Nothing has been changed, and the process should make the call through the kernel.
    Declined,
    /// The call has failed, as it would have through the kernel.
    Failed(Errno),
    /// The call has succeeded, and gives no value.
    Done,
    /// A file and its attributes.
    Found(FileId, Inode),
    /// A link's target, or a directory's path.
    Data(Bytes),
    /// The engine has opened the file, as the walk's [`Walk::opened`] handle.
    Opened {
        /// The file's attributes.
        inode: Inode,
        /// A mask of `R_OK` and `W_OK`.
        access: u8,
        /// Whether the call has made the file.
        created: bool,
    },
}

/// What a walk needs next.
pub enum Progress {
    /// The answer to this call.
    Ask(Call),
    /// Nothing more.
    Done(Conclusion),
}

/// A call on a path that is under way.
pub struct Walk {
    future: Pin<Box<dyn Future<Output = Result<Conclusion, Stop>> + Send>>,
    walker: Arc<Walker>,
    steps: Vec<(FileId, Op)>,
}

impl Walk {
    /// Prepares a call. It keeps the process's dentry cache until [`Self::take_dentries`].
    pub fn new(
        op: PathOp,
        rights: Rights,
        dentries: Dentries,
        directories: Arc<Directories>,
    ) -> Self {
        let walker = Arc::new(Walker::new(rights, dentries, directories));
        let runner = walker.clone();
        Self { future: Box::pin(async move { runner.run(op).await }), walker, steps: Vec::new() }
    }

    /// The file that the engine has opened for the walk, which must be released or handed over.
    pub fn opened(&self) -> Option<(FileId, Handle)> {
        self.walker.state().opened
    }

    /// Who makes the call.
    pub fn caller(&self) -> &Caller {
        &self.walker.rights.caller
    }

    /// Its lookups, and its other calls that have not failed.
    pub fn steps(&self) -> &[(FileId, Op)] {
        &self.steps
    }

    /// Gives back the dentry cache of a walk that has ended.
    pub fn take_dentries(&self) -> Dentries {
        std::mem::take(&mut self.walker.state().dentries)
    }

    /// Starts the walk, or gives it the answer to its last call.
    pub fn advance(&mut self, answer: Option<Answer>) -> Progress {
        self.steps.pop_if(|(_, op)| matches!(answer, Some(Err(_))) && !matches!(op, Op::Lookup(_)));
        self.walker.state().answer = answer;
        Progress::Done(match self.future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(Ok(conclusion)) => conclusion,
            Poll::Ready(Err(Stop::Decline)) => Conclusion::Declined,
            Poll::Ready(Err(Stop::Fail(errno))) => Conclusion::Failed(errno),
            Poll::Pending => {
                let (file, handle, op) =
                    self.walker.state().question.take().expect("a walk yields only to ask");
                self.steps.push((file, op.clone()));
                let caller = self.caller().clone();
                return Progress::Ask(Call { caller, file, handle, op, arrival: Arrival::Waiting });
            }
        })
    }
}
