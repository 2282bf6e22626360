//! Kills processes in the middle of their calls through the library, in the scenarios that
//! [ask for it](crate::Scenario::killing).
//!
//! The kernel does not wait for such a call. It closes the process's real descriptors one by one, and
//! only then does the daemon hear of the exit, and close the lazy ones. The next process in the seat
//! has the same lock owner, as it does when the kernel reuses a table of descriptors.

use std::time::Duration;

use emberfs_types::{
    Answer, Arrival, Call, CallId, Caller, FileId, Handle, Lock, LockMode, LockOwner, NodeId, Op,
    ProcessId, Reply,
};
use rand::Rng;

use crate::Path;
use crate::process::Duty;
use crate::world::{Event, World};

/// The share of calls that are killed within their usual time, and of those that are if they stall.
const KILLED_AT_ONCE: f64 = 0.03;
const KILLED_IF_STALLED: f64 = 0.6;

/// A process that has been killed, and has not exited yet.
pub struct Dying {
    seat: u32,
    owner: LockOwner,
    /// The call that it was making.
    call: CallId,
    real: Vec<(FileId, Handle)>,
    lazy: Vec<(FileId, Handle)>,
}

fn closing(process: ProcessId, (file, handle): (FileId, Handle), op: Op) -> Call {
    let caller = Caller { process, ..Caller::default() };
    Call { caller, file, handle: Some(handle), op, arrival: Arrival::Waiting }
}

impl World {
    /// Perhaps arranges for a worker to be killed during the call that it has just made.
    pub fn aim_kill(&mut self, writer: u32, call: CallId) {
        let delay = if self.rng.random_bool(KILLED_AT_ONCE) {
            self.about(self.setup.latency)
        } else if self.rng.random_bool(KILLED_IF_STALLED) {
            Duration::from_millis(self.rng.random_range(100..3800))
        } else {
            return;
        };
        self.queue.after(delay, Event::Kill(writer, call));
    }

    pub fn kill_process(&mut self, writer: u32, call: CallId) {
        let Some(process) = self.processes.get(&writer) else { return };
        let (node, id, owner) = (process.node(), process.id(), process.lock_owner);
        let Duty::Work(seat) = process.duty else { return };
        if !self.is_hiring || !self.machine(node).kernel.is_unanswered(call) {
            return;
        }
        trace!(self, "process {writer} is killed");
        self.coverage.killings += 1;
        let descriptors = self.cut_short(writer);
        let (real, lazy) = descriptors.into_iter().partition(|_| self.rng.random());
        self.machine_mut(node).kernel.dying.insert(id, Dying { seat, owner, call, real, lazy });
        self.go_on_dying(node, id);
    }

    /// Takes the answer to a call whose process has been killed.
    pub fn answer_the_dead(&mut self, node: NodeId, id: CallId, call: &Call, answer: &Answer) {
        let process = call.caller.process;
        let is_close =
            self.machine(node).kernel.dying.get(&process).is_some_and(|it| it.call != id);
        match (&call.op, call.handle, answer) {
            (_, Some(handle), _) if is_close => {
                self.call(node, closing(ProcessId::default(), (call.file, handle), Op::Release));
                self.go_on_dying(node, process);
            }
            (Op::Open { .. } | Op::Create(_), Some(handle), &Ok(Reply::Found(file, _))) => {
                self.call_through_library(node, closing(process, (file, handle), Op::Release));
            }
            _ => {}
        }
    }

    fn go_on_dying(&mut self, node: NodeId, process: ProcessId) {
        let dying = &mut self.machine_mut(node).kernel.dying;
        let Dying { owner, real, .. } = dying.get_mut(&process).expect("it has been killed");
        if let Some(open) = real.pop() {
            let (owner, mode) = (*owner, LockMode::Unlocked);
            let lock = Lock { owner, mode, start: 0, end: Lock::END, pid: 0 };
            self.call(node, closing(process, open, Op::Lock { lock, wait: false }));
            return;
        }
        let Dying { seat, call, lazy, .. } = dying.remove(&process).expect("it was just found");
        for open in lazy {
            self.call_through_library(node, closing(process, open, Op::Release));
        }
        self.interrupt(node, call);
        self.machine_mut(node).kernel.exit(process);
        self.coverage[Path::Exits] += 1;
        self.wake(node);
        self.hire(seat);
    }
}
