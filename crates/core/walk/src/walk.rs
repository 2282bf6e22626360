//! One system call on a path, from its start to its conclusion.
//!
//! Any lookup may have to wait for another node, so a walk is a future. It needs no executor: it is
//! polled once for each answer, and yields only to make its next call. Where this node leads, most answers
//! come [directly](Shortcut), and only a change is queued in the engine.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use emberfs_types::{
    Answer, Arrival, Call, Caller, Errno, FileId, Handle, Inode, Op, ProcessId, Ticket, VolumeId,
};

use crate::walker::{Stop, Walker};
use crate::{Dentries, Directories, PathOp, Place};

/// An engine, as far as it can answer a walk without queueing a call. No method waits.
pub trait Shortcut {
    /// Answers a call that changes nothing, unless it has any reason to wait. Otherwise the call is to
    /// be handed in as usual, and may have been turned into an equivalent one.
    fn answer_directly(&mut self, call: &mut Call) -> Option<Answer>;

    /// Marks the present moment, for [`Caller::began`].
    fn next_ticket(&self) -> Ticket;

    /// Whether an open can save a confirmation by being [provisional](Ticket::PROVISIONAL).
    fn opens_provisionally(&self) -> bool;

    /// Whether a process could pay a debt. One that has been fenced cannot, and would be killed for nothing.
    fn may_defer(&self, process: ProcessId) -> bool;

    /// Gives a process that [defers](Caller::defers) the debt of confirming a volume, if that saves its present system
    /// call a wait. The call's steps there may then be provisional.
    fn defer_confirmation(&mut self, process: ProcessId, volume: VolumeId) -> bool;

    /// Whether this node may answer a system call that `began` then from its own state of a volume (R10).
    fn leads(&self, volume: VolumeId, began: Ticket) -> bool;

    /// A number that changes whenever a path may come to lead to another directory, or to be closed
    /// to someone: by the map, or in a volume that this node [leads](Self::leads).
    fn dentry_generation(&self) -> u64;
}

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
    /// The volume in which it has a debt already. It takes on none in another.
    pub owed: Option<VolumeId>,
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

type Steps = Pin<Box<dyn Future<Output = Result<Conclusion, Stop>> + Send>>;

fn start(walker: Arc<Walker>, op: PathOp) -> Steps {
    Box::pin(async move { walker.run(op).await })
}

/// A call on a path that is under way.
pub struct Walk {
    future: Steps,
    /// The call again, if it may be provisional and has not been tried so.
    untried: Option<Box<PathOp>>,
    /// Its first path, until it has begun.
    place: Option<Place>,
    walker: Arc<Walker>,
    steps: Vec<(FileId, Op)>,
    /// The caller's credentials are lent to each call in turn.
    caller: Caller,
    deferred_in: Option<VolumeId>,
}

impl Walk {
    /// Prepares a call. It keeps the process's dentry cache until [`Self::take_dentries`].
    pub fn new(
        op: PathOp,
        rights: Rights,
        dentries: Dentries,
        directories: Arc<Directories>,
    ) -> Self {
        let caller = rights.caller.clone();
        let walker = Arc::new(Walker::new(rights, dentries, directories));
        let untried = (op.may_be_provisional() && !caller.defers).then(|| op.clone().into());
        Self {
            place: op.place().cloned(),
            future: start(walker.clone(), op),
            untried,
            walker,
            steps: Vec::new(),
            caller,
            deferred_in: None,
        }
    }

    /// The file that the engine has opened for the walk, which must be released or handed over.
    pub fn opened(&self) -> Option<(FileId, Handle)> {
        self.walker.state().opened
    }

    /// Who makes the call.
    pub const fn caller(&self) -> &Caller {
        &self.caller
    }

    /// The volume whose confirmation the walk has left as a debt.
    pub const fn deferred_in(&self) -> Option<VolumeId> {
        self.deferred_in
    }

    /// The volume of the process's debts, with the walk's own.
    pub fn owed(&self) -> Option<VolumeId> {
        self.deferred_in.or(self.walker.rights.owed)
    }

    /// Its lookups, and its other calls that have not failed.
    pub fn steps(&self) -> &[(FileId, Op)] {
        &self.steps
    }

    /// Gives back the dentry cache of a walk that has ended.
    pub fn take_dentries(&self) -> Dentries {
        std::mem::take(&mut self.walker.state().dentries)
    }

    /// Starts the walk, or gives it the answer to its last call. It goes on until it ends, or needs an
    /// answer that the engine cannot give directly. With `must_queue` it asks for none.
    pub fn advance(
        &mut self,
        mut answer: Option<Answer>,
        engine: &mut dyn Shortcut,
        must_queue: bool,
    ) -> Progress {
        if self.caller.began.is_none() {
            self.caller.defers = self.caller.defers && engine.may_defer(self.caller.process);
            let generation = engine.dentry_generation();
            self.walker.state().dentries.begin(
                &self.caller,
                generation,
                self.place.take().as_ref(),
            );
        }
        if let Some(op) =
            self.untried.take().filter(|_| !must_queue && engine.opens_provisionally())
        {
            self.caller.began = Some(Ticket::PROVISIONAL);
            if let opened @ Progress::Done(Conclusion::Opened { .. }) =
                self.advance(None, engine, false)
            {
                return opened;
            }
            // Nothing has been changed, and any other outcome must be confirmed.
            (self.future, self.caller.began) = (start(self.walker.clone(), *op), None);
            self.steps.clear();
        }
        let began = *self.caller.began.get_or_insert_with(|| engine.next_ticket());
        self.walker.state().dentries.validate(engine, began);
        loop {
            if let Some(conclusion) = self.poll(answer) {
                return Progress::Done(conclusion);
            }
            let (file, handle, op) =
                self.walker.state().question.take().expect("a walk yields only to ask");
            self.steps.push((file, op.clone()));
            // A search through a huge directory must not keep the shard from other calls.
            // A symbolic link may lead out of its volume, and only the file's volume would be confirmed.
            let may_be_direct = match op {
                Op::List { .. } => false,
                Op::Read { .. } if began == Ticket::PROVISIONAL => false,
                _ => !must_queue,
            };
            let is_deferred = self.deferred_in == Some(file.volume);
            let ticket = if is_deferred { Ticket::PROVISIONAL } else { began };
            let caller = Caller { began: Some(ticket), ..std::mem::take(&mut self.caller) };
            let mut call = Call { caller, file, handle, op, arrival: Arrival::Waiting };
            answer = may_be_direct.then(|| engine.answer_directly(&mut call)).flatten();
            // Only now is it known whether the step crosses into another volume.
            let is_exact = call.caller.began != Some(Ticket::PROVISIONAL);
            if answer.is_none() && is_exact && self.defer(&call, engine) {
                call.caller.began = Some(Ticket::PROVISIONAL);
                answer = may_be_direct.then(|| engine.answer_directly(&mut call)).flatten();
            }
            if answer.is_none() {
                self.caller = Caller { began: Some(began), ..call.caller.clone() };
                return Progress::Ask(call);
            }
            self.caller = Caller { began: Some(began), ..call.caller };
        }
    }

    /// Takes on the debt of confirming a step's volume, if it may. Returns whether it has that debt.
    fn defer(&mut self, Call { caller, file, .. }: &Call, engine: &mut dyn Shortcut) -> bool {
        if caller.defers
            && self.deferred_in.is_none()
            && self.owed().is_none_or(|it| it == file.volume)
            && engine.defer_confirmation(caller.process, file.volume)
        {
            self.deferred_in = Some(file.volume);
            self.walker.state().dentries.validate_in(file.volume, engine);
        }
        self.deferred_in == Some(file.volume)
    }

    fn poll(&mut self, answer: Option<Answer>) -> Option<Conclusion> {
        self.steps.pop_if(|(_, op)| matches!(answer, Some(Err(_))) && !matches!(op, Op::Lookup(_)));
        self.walker.state().answer = answer;
        match self.future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(Ok(conclusion)) => Some(conclusion),
            Poll::Ready(Err(Stop::Decline)) => Some(Conclusion::Declined),
            Poll::Ready(Err(Stop::Fail(errno))) => Some(Conclusion::Failed(errno)),
            Poll::Pending => None,
        }
    }
}
