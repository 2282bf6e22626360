//! Calls on whole paths, as the library makes them, in the scenarios that
//! [ask for it](crate::Scenario::walking). This stands in for the library's server, around the real walk.
//!
//! To the kernel such a call looks like its last step. Half of all direct answers are checked: the same
//! call is then queued as well, and must get the same answer in the same turn.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use emberfs_history::{Action, File, Step};
use emberfs_types::{
    Answer, Arrival, Call, CallId, Errno, FileId, Handle, Op, PageCacheRole, ProcessId, Reply,
    Task, Ticket, VolumeId,
};
use emberfs_walk::{
    Conclusion, Dentries, Directories, PathOp, Place, Progress, Rights, Shortcut, Walk,
};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::daemon::Engine;

/// The answer that tells a process to make its call through the kernel.
pub const DECLINED: Errno = Errno::ENOSYS;

/// The ids of the calls that no process has made begin here.
const OWN_CALLS: u64 = 1 << 48;

/// The system call for a step of the workload, if it is one on a path.
pub fn path_op(Step { file, action }: Step, handle: Handle) -> Option<PathOp> {
    let open = |flags| PathOp::Open { place: place(file), flags, mode: 0o600, handle };
    Some(match action {
        _ if file.is_directory() => return None,
        Action::Create => open(libc::O_RDWR | libc::O_CREAT | libc::O_EXCL),
        // A guest makes these opens provisionally. Only the library's server would refuse reads through them.
        Action::Open if handle.0.is_multiple_of(2) => open(libc::O_WRONLY | libc::O_APPEND),
        Action::Open => open(libc::O_RDWR),
        Action::Stat => PathOp::Stat { place: place(file), follow: true },
        Action::Unlink => PathOp::Remove { place: place(file), directory: false },
        Action::Rename => {
            PathOp::Rename { from: place(file), to: place(file.delivered()), replace: true }
        }
        _ => return None,
    })
}

fn place(file: File) -> Place {
    let (mut path, mut dir) = (file.name(), file.parent());
    while dir.place != emberfs_history::Place::Top {
        (path, dir) = (format!("{}/{path}", dir.name()), dir.parent());
    }
    Place(FileId::root_of(VolumeId(file.volume)), path.into())
}

/// One shard's walks.
pub struct Walks {
    under_way: BTreeMap<CallId, Walk>,
    dentries: BTreeMap<ProcessId, Dentries>,
    directories: Arc<Directories>,
    /// The walks that have ended in this turn.
    ended: Vec<(CallId, Answer)>,
    checks: Checks,
}

struct Checks {
    rng: SmallRng,
    is_warm: Rc<Cell<bool>>,
    last_call: u64,
    /// The direct answers that the queued path has yet to repeat.
    expected: BTreeMap<CallId, (Call, Answer)>,
    mismatch: Option<String>,
    count: u64,
}

impl Checks {
    fn sample(&mut self, call: &Call, answer: &Answer, engine: &mut Engine) {
        // A route fails calls until its next renewal, although its primary has its lease back.
        if self.rng.random() && !engine.is_primary_silent(call.file.volume) {
            let id = self.next_id();
            self.expected.insert(id, (call.clone(), answer.clone()));
            self.count += 1;
            self.is_warm.set(true);
            engine.queue_call(id, call.clone(), PageCacheRole::Bypassed);
            self.is_warm.set(false);
        }
    }

    const fn next_id(&mut self) -> CallId {
        self.last_call += 1;
        CallId(self.last_call)
    }
}

impl Walks {
    pub fn new(rng: SmallRng) -> Self {
        let (under_way, dentries, ended, expected) = Default::default();
        let directories = Directories::new(false).into();
        let checks = Checks {
            rng,
            is_warm: Rc::default(),
            last_call: OWN_CALLS,
            expected,
            mismatch: None,
            count: 0,
        };
        Self { under_way, dentries, directories, ended, checks }
    }

    /// The flag that keeps the shared area from evicting anything during a check.
    pub fn warmth(&self) -> Rc<Cell<bool>> {
        self.checks.is_warm.clone()
    }

    pub fn begin(&mut self, id: CallId, last_step: Call, op: PathOp, engine: &mut Engine) {
        if last_step.arrival == Arrival::Repeated {
            // The library fails a change that a dead daemon had taken, and repeats any other call.
            if last_step.op.mutates() {
                return engine.handle_call(id, last_step);
            }
            let release = Call { op: Op::Release, arrival: Arrival::Waiting, ..last_step };
            engine.handle_call(self.checks.next_id(), release);
            return self.ended.push((id, Err(DECLINED)));
        }
        let mut caller = last_step.caller;
        caller.task = Task::Walk(id.0 as u32);
        let dentries = self.dentries.remove(&caller.process).unwrap_or_default();
        let rights = Rights { caller, ..Rights::default() };
        self.advance(id, Walk::new(op, rights, dentries, self.directories.clone()), None, engine);
    }

    /// Answers a call on a descriptor directly if that is possible, so that its answer is checked too.
    pub fn read_directly(&mut self, id: CallId, call: &mut Call, engine: &mut Engine) -> bool {
        let answer = engine.ask_primary_directly(Some(id), call, PageCacheRole::Bypassed);
        let Some(answer) = answer else { return false };
        self.checks.sample(call, &answer, engine);
        self.ended.push((id, answer));
        true
    }

    /// Whether an answer is not yet, or not at all, for a process.
    pub fn owns(&self, id: CallId) -> bool {
        id.0 > OWN_CALLS || self.under_way.contains_key(&id)
    }

    pub fn handle_answer(&mut self, id: CallId, answer: Answer, engine: &mut Engine) {
        if let Some(walk) = self.under_way.remove(&id) {
            self.advance(id, walk, Some(answer), engine);
        } else if let Some((call, direct)) = self.checks.expected.remove(&id)
            && direct != answer
        {
            self.checks.mismatch = Some(format!("{answer:?} in place of {direct:?}: {call:?}"));
        }
    }

    pub fn pop_ended(&mut self) -> Option<(CallId, Answer)> {
        self.ended.pop()
    }

    /// Gives the number of direct answers that this turn has checked, or else one that was wrong.
    pub fn end_turn(&mut self) -> Result<u64, String> {
        let waits =
            self.checks.expected.pop_first().map(|(_, (call, _))| format!("a wait: {call:?}"));
        self.checks
            .mismatch
            .take()
            .or(waits)
            .map_or(Ok(std::mem::take(&mut self.checks.count)), Err)
    }

    fn advance(&mut self, id: CallId, mut walk: Walk, answer: Option<Answer>, engine: &mut Engine) {
        let must_queue = self.checks.rng.random_ratio(1, 4);
        let conclusion =
            match walk.advance(answer, &mut Checked(engine, &mut self.checks), must_queue) {
                Progress::Ask(call) => {
                    self.under_way.insert(id, walk);
                    return engine.handle_call(id, call);
                }
                Progress::Done(conclusion) => conclusion,
            };
        self.dentries.insert(walk.caller().process, walk.take_dentries());
        let answer = match conclusion {
            Conclusion::Declined => Err(DECLINED),
            Conclusion::Failed(errno) => Err(errno),
            Conclusion::Done => Ok(Reply::Done),
            Conclusion::Found(file, inode) => Ok(Reply::Found(file, inode)),
            Conclusion::Data(data) => Ok(Reply::Data(data)),
            Conclusion::Opened { inode, .. } => {
                Ok(Reply::Found(walk.opened().expect("the walk has opened a file").0, inode))
            }
        };
        self.ended.push((id, answer));
    }
}

struct Checked<'a>(&'a mut Engine, &'a mut Checks);

impl Shortcut for Checked<'_> {
    fn answer_directly(&mut self, call: &mut Call) -> Option<Answer> {
        let answer = self.0.answer_directly(call)?;
        self.1.sample(call, &answer, self.0);
        Some(answer)
    }

    fn next_ticket(&self) -> Ticket {
        self.0.next_ticket()
    }

    fn opens_provisionally(&self) -> bool {
        self.0.opens_provisionally()
    }

    fn may_defer(&self, process: ProcessId) -> bool {
        self.0.may_defer(process)
    }

    fn defer_confirmation(&mut self, process: ProcessId, volume: VolumeId) -> bool {
        self.0.defer_confirmation(process, volume)
    }

    fn leads(&self, volume: VolumeId, began: Ticket) -> bool {
        self.0.leads(volume, began)
    }

    fn dentry_generation(&self) -> u64 {
        self.0.dentry_generation()
    }
}
