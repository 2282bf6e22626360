//! A simulated process. It turns each step of the workload into the calls that the kernel would
//! send for it.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use emberfs_history::{
    self as history, Action, Client, File, LockKind, Operation, Outcome, Place, Stamp, Step,
};
use emberfs_types::{
    Answer, Arrival, Call, CallId, Caller, Cookie, Create, Errno, FileId, Handle, Kind, Lock,
    LockMode, LockOwner, Name, NodeId, Op, ProcessId, RenameMode, Reply, SetAttr, ShardId,
    VolumeId, Write,
};
use rand::Rng;

use crate::caching::ProcessCache;
use crate::event_queue::Time;
use crate::walks::{DECLINED, path_op};
use crate::world::{Event, World};
use crate::{Failure, Path, Setup};

/// The least time between two calls of one process.
const SYSTEM_CALL: Duration = Duration::from_micros(2);

/// The mean time that a [slow closer](Setup::has_slow_closers) rests after an error.
const AFTER_ERROR: Duration = Duration::from_secs(3);

/// Few enough that a listing takes several calls.
const LIST_LIMIT: u32 = 8;

/// What a process is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duty {
    /// Works in this seat, and takes failures as they come. They are judged after the run.
    Work(u32),
    /// Runs while all is well, so none of its calls may fail.
    Demand,
    /// The same, but so soon after the workers that it may be taken to have queued behind them.
    Audit,
}

pub struct Process {
    pub client: Client,
    pub who: history::Process,
    pub duty: Duty,
    pub lock_owner: LockOwner,
    /// Empty until the present daemon has answered one of its calls.
    pub caches: BTreeMap<ShardId, ProcessCache>,
    descriptors: BTreeMap<File, (FileId, Handle)>,
    /// For each open counter, the descriptor of the [file that guards it](World::far_lock).
    far_locks: BTreeMap<File, (FileId, Handle)>,
    /// What it is resting before, or doing.
    step: Option<Step>,
    /// When it began that.
    began: Option<Time>,
    /// What it has listed so far.
    names: Vec<Stamp>,
    /// Whether it has looked a name up again because the file had gone, as the kernel does once.
    has_retried: bool,
}

impl Process {
    pub const fn id(&self) -> ProcessId {
        ProcessId { pid: self.who.writer, started: 0 }
    }

    pub const fn node(&self) -> NodeId {
        NodeId(self.who.node)
    }

    fn caller(&self) -> Caller {
        Caller { process: self.id(), ..Caller::default() }
    }

    fn on_descriptor(&self, file: File, op: Op) -> Call {
        let (file, handle) = self.descriptors[&file];
        Call { handle: Some(handle), ..self.on(file, op) }
    }

    fn on(&self, file: FileId, op: Op) -> Call {
        Call { caller: self.caller(), file, handle: None, op, arrival: Arrival::Waiting }
    }

    fn lock(&self, file: File, kind: LockKind, mode: LockMode, wait: bool) -> Call {
        let (locked, handle) = *self.far_locks.get(&file).unwrap_or(&self.descriptors[&file]);
        let owner = match kind {
            LockKind::Fcntl => self.lock_owner,
            LockKind::Flock => LockOwner::Flock(handle),
        };
        let lock = Lock { owner, mode, start: 0, end: Lock::END, pid: self.who.writer };
        Call { handle: Some(handle), ..self.on(locked, Op::Lock { lock, wait }) }
    }
}

/// What follows an answer.
#[expect(clippy::large_enum_variant, reason = "it is only returned")]
enum Next {
    Call(Call),
    Return(Outcome),
}

impl World {
    pub fn spawn(&mut self, node: NodeId, duty: Duty, client: impl FnOnce(u32) -> Client) {
        let writer = self.next_serial();
        let logs = self.rng.random_bool(self.setup.logging);
        let owner = match duty {
            Duty::Work(seat) if self.setup.has_killings => u32::MAX - seat,
            _ => writer,
        };
        let process = Process {
            lock_owner: LockOwner::Range(owner.into()),
            client: client(writer),
            who: history::Process { writer, node: node.0, boot: self.machine(node).boot, logs },
            duty,
            caches: BTreeMap::new(),
            descriptors: BTreeMap::new(),
            far_locks: BTreeMap::new(),
            step: None,
            began: None,
            names: Vec::new(),
            has_retried: false,
        };
        if logs {
            self.machine_mut(node).kernel.loggers.insert(process.id());
        }
        self.processes.insert(writer, process);
        self.plan_step(writer);
    }

    pub fn hire(&mut self, seat: u32) {
        let (plan, node) = (self.setup.plan, NodeId(seat % self.setup.nodes + 1));
        if self.is_hiring && self.machine(node).is_on {
            let is_home = self.map.placements.iter().any(|it| it.primary == node);
            let client = match self.setup {
                Setup { are_contenders_wary: true, .. } => Client::wary_contender,
                Setup { has_contenders: true, .. } => Client::contender,
                Setup { has_short_lived: true, .. } if !is_home => Client::short_lived,
                _ => Client::worker,
            };
            self.spawn(node, Duty::Work(seat), |writer| client(plan, writer, seat));
        }
    }

    /// Ends a machine's processes where they stand.
    pub fn kill_processes(&mut self, node: NodeId) {
        self.kill_programs(node);
        let dead = self.processes.iter().filter(|(_, it)| it.node() == node);
        for writer in dead.map(|(&writer, _)| writer).collect::<Vec<_>>() {
            self.cut_short(writer);
        }
    }

    /// Ends a process where it stands. Returns its descriptors.
    pub fn cut_short(&mut self, writer: u32) -> Vec<(FileId, Handle)> {
        let process = self.processes.remove(&writer).expect("a process ends once");
        if let (Some(step), Some(began)) = (process.step, process.began) {
            self.record(process.who, began, step, Outcome::CutShort);
        }
        process.descriptors.into_values().chain(process.far_locks.into_values()).collect()
    }

    fn process_mut(&mut self, writer: u32) -> &mut Process {
        self.processes.get_mut(&writer).expect("a process outlives its calls")
    }

    fn plan_step(&mut self, writer: u32) {
        let has_failed = |it: &Operation| it.by.writer == writer && it.outcome.is_in_doubt();
        let lingers =
            self.setup.has_slow_closers && self.history.operations.last().is_some_and(has_failed);
        let pause = if lingers { self.about(AFTER_ERROR) } else { SYSTEM_CALL };
        let process = self.process_mut(writer);
        if let Some((rest, step)) = process.client.next_step() {
            (process.step, process.began) = (Some(step), None);
            if lingers {
                self.rests_until = self.rests_until.max(self.now() + rest + pause);
            }
            return self.queue.after(rest + pause, Event::Step(writer));
        }
        let (node, id, duty) = (process.node(), process.id(), process.duty);
        self.processes.remove(&writer);
        self.machine_mut(node).kernel.exit(id);
        self.wake(node);
        if let Duty::Work(seat) = duty {
            self.hire(seat);
        }
    }

    pub fn begin_step(&mut self, writer: u32) {
        let now = self.now();
        let Some(process) = self.processes.get_mut(&writer) else { return };
        (process.began, process.has_retried) = (Some(now), false);
        process.names.clear();
        let (node, step) = (process.node(), process.step.expect("a step was planned"));
        let mut call = self.first_call(writer, step);
        call.caller.defers = writer.is_multiple_of(2)
            && matches!(
                step.action,
                Action::Rename | Action::Stat | Action::List | Action::Read { .. }
            );
        if self.setup.has_walks && self.rng.random() && self.begin_walk(node, step, &call) {
            return;
        }
        if let Some(arrival) = self.permit_for(node, &call) {
            call.arrival = arrival;
            self.coverage[Path::LoggedWrites] += 1;
            if let Some(cache) = self.processes[&writer].caches.get(&ShardId::of(call.file.volume))
            {
                cache.note_logged_write(call.file);
            }
            self.call(node, call);
            return self.end_step(writer, Outcome::Done);
        }
        let Some(id) = self.call_unless_cached(node, call) else { return };
        if matches!(step.action, Action::Lock { wait: true, .. })
            && matches!(self.processes[&writer].duty, Duty::Work(_))
            && self.rng.random_bool(0.2)
        {
            let mean = [self.setup.latency, self.setup.plan.rest][self.rng.random_range(0..2)];
            let wait_max = self.about(mean);
            self.queue.after(wait_max, Event::Interrupt(node, id));
        }
    }

    /// Makes a step as one call on a path, if it is one. `first` is what the kernel would have sent.
    fn begin_walk(&mut self, node: NodeId, step: Step, first: &Call) -> bool {
        let handle = self.new_handle();
        let Some(walk) = path_op(step, handle) else { return false };
        let (op, handle) = match (step.action, &first.op) {
            (Action::Create, Op::Lookup(name)) => (creation(name, Kind::File), Some(handle)),
            (Action::Open, Op::Lookup(_)) => (Op::Open { access: 6 }, Some(handle)),
            (Action::Stat, _) => (Op::GetAttr, None),
            // The file that guards a counter is opened first.
            (Action::Open, _) => return false,
            (_, op) => (op.clone(), None),
        };
        let id = self.call(node, Call { op, handle, ..first.clone() });
        self.machine_mut(node).kernel.walks.insert(id, walk);
        true
    }

    fn call_unless_cached(&mut self, node: NodeId, call: Call) -> Option<CallId> {
        let Some(answer) = self.cached_answer(node, &call) else {
            let writer = call.caller.process.pid;
            if !self.setup.has_killings || !self.processes[&writer].who.logs {
                return Some(self.call(node, call));
            }
            let id = self.call_through_library(node, call);
            self.aim_kill(writer, id);
            return Some(id);
        };
        trace!(self, "process {} has {answer:?} in its cache", call.caller.process.pid);
        self.coverage.cache_hits += 1;
        // The history cannot show this, since it excuses a logged write until an fsync covers it.
        let shown = if let Ok(Reply::Found(file, _)) = answer { file } else { call.file };
        if self.machine(node).kernel.has_logged_write(shown) {
            let (call, at) = (format!("{call:?}"), self.now());
            self.failure.get_or_insert(Failure::Stale { node, call, at });
        }
        self.continue_step(&call, answer);
        None
    }

    pub fn permit_for(&self, node: NodeId, call: &Call) -> Option<Arrival> {
        let (machine, process) = (self.machine(node), call.caller.process);
        let shard = ShardId::of(call.file.volume);
        let notices = machine.kernel.notices.get(&shard)?;
        let &(epoch, until) = notices.permits.get(&call.file.volume)?;
        (matches!(call.op, Op::Write(Write { sync: false, .. }))
            && machine.kernel.loggers.contains(&process)
            && machine.kernel.write_tokens.contains(&(shard, call.handle?))
            && !notices.fenced.contains(&process)
            && machine.clock.read(self.now()) < until)
            .then_some(Arrival::Logged(epoch))
    }

    fn directory(&self, dir: File) -> FileId {
        match dir.place {
            Place::Top => FileId::root_of(VolumeId(dir.volume)),
            _ => self.folders[&dir],
        }
    }

    fn new_handle(&mut self) -> Handle {
        Handle(self.next_serial().into())
    }

    fn first_call(&mut self, writer: u32, Step { file, action }: Step) -> Call {
        let (handle, plan) = (self.new_handle(), self.setup.plan);
        let process = &self.processes[&writer];
        if let Some(far) = self.far_lock(file)
            && action == Action::Open
            && !process.far_locks.contains_key(&file)
        {
            return Call { handle: Some(handle), ..process.on(far, Op::Open { access: 6 }) };
        }
        let in_parent = |op| process.on(self.directory(file.parent()), op);
        // A write under a lease returns at once, which leaves no time for its lock or its writer to end.
        let waits =
            self.setup.has_killings || (self.setup.has_far_locks && !writer.is_multiple_of(4));
        let sync = waits && matches!(file.place, Place::Counter(_));
        let write = |offset, stamp| {
            let data = plan.bytes(stamp).into();
            process.on_descriptor(file, Op::Write(Write { offset, data, sync, drop_setid: false }))
        };
        match action {
            Action::Open if file.is_directory() => Call {
                handle: Some(handle),
                ..process.on(self.directory(file), Op::Open { access: 4 })
            },
            Action::Create | Action::Open | Action::Stat => in_parent(Op::Lookup(name(file))),
            Action::Close => process.lock(file, LockKind::Fcntl, LockMode::Unlocked, false),
            Action::Append(stamp) => write(None, stamp),
            Action::Write { cell, stamp } => write(Some(plan.offset(cell)), stamp),
            Action::Truncate(cells) => {
                let size = Some(plan.offset(cells));
                process.on_descriptor(
                    file,
                    Op::SetAttr(SetAttr { size, opened: true, ..SetAttr::default() }),
                )
            }
            Action::Sync => process.on_descriptor(file, Op::Sync),
            Action::Read { cell, count } => {
                let len = plan.offset(count.into()) as u32;
                process.on_descriptor(file, Op::Read { offset: plan.offset(cell), len })
            }
            Action::List => process
                .on(self.directory(file), Op::List { after: Cookie::START, limit: LIST_LIMIT }),
            Action::Rename => in_parent(Op::Rename {
                name: name(file),
                to_dir: self.directory(file.delivered().parent()).inode,
                to_name: name(file),
                mode: RenameMode::Replace,
            }),
            Action::Unlink => in_parent(Op::Remove { name: name(file), directory: false }),
            Action::Lock { kind, wait } => process.lock(file, kind, LockMode::Exclusive, wait),
            Action::Unlock(kind) => process.lock(file, kind, LockMode::Unlocked, false),
        }
    }

    pub fn continue_step(&mut self, call: &Call, answer: Answer) {
        let writer = call.caller.process.pid;
        match self.after(writer, call, answer) {
            Next::Call(call) => drop(self.call_unless_cached(self.processes[&writer].node(), call)),
            Next::Return(outcome) => self.end_step(writer, outcome),
        }
    }

    fn release(&mut self, writer: u32, file: File) {
        let process = self.process_mut(writer);
        let (node, near) = (process.node(), process.descriptors.remove(&file));
        for (file, handle) in near.into_iter().chain(process.far_locks.remove(&file)) {
            let (caller, handle) = (Caller::default(), Some(handle));
            self.call(
                node,
                Call { caller, file, handle, op: Op::Release, arrival: Arrival::Waiting },
            );
        }
    }

    fn after(&mut self, writer: u32, call: &Call, answer: Answer) -> Next {
        let (handle, plan) = (Some(self.new_handle()), self.setup.plan);
        let step @ Step { file, action } =
            self.processes[&writer].step.expect("a step is under way");
        let (far_lock, now) = (self.far_lock(file), self.now());
        let process = self.process_mut(writer);
        let outcome = match (action, &call.op, answer) {
            (_, _, Err(DECLINED)) => return Next::Call(self.first_call(writer, step)),
            (Action::Close, _, answer) => {
                self.release(writer, file);
                answer.map_or_else(|errno| Outcome::from_errno(errno.0), |_| Outcome::Done)
            }
            (Action::Create, Op::Lookup(_), Ok(_)) => Outcome::Exists,
            (Action::Create, Op::Lookup(name), Err(Errno::ENOENT)) => {
                let kind = if file.is_directory() { Kind::Directory } else { Kind::File };
                let handle = handle.filter(|_| kind == Kind::File);
                return Next::Call(Call { handle, ..process.on(call.file, creation(name, kind)) });
            }
            (Action::Open, Op::Lookup(_), Ok(Reply::Found(found, _))) => {
                return Next::Call(Call { handle, ..process.on(found, Op::Open { access: 6 }) });
            }
            (Action::Stat, Op::Lookup(_), Ok(Reply::Found(found, _))) => {
                return Next::Call(process.on(found, Op::GetAttr));
            }
            // That was a system call of its own, which the history does not show.
            (Action::Open, Op::Open { .. }, Ok(_)) if far_lock == Some(call.file) => {
                process.far_locks.extend(call.handle.map(|it| (file, (call.file, it))));
                process.began = Some(now);
                return Next::Call(self.first_call(writer, step));
            }
            (Action::Open | Action::Stat, _, Err(Errno::ESTALE)) if !process.has_retried => {
                process.has_retried = true;
                return Next::Call(self.first_call(writer, step));
            }
            (Action::Create | Action::Open, _, Ok(Reply::Found(found, _))) => {
                match call.handle {
                    Some(handle) => drop(process.descriptors.insert(file, (found, handle))),
                    None => drop(self.folders.insert(file, found)),
                }
                if let Place::Counter(_) = file.place {
                    self.counters.insert(file, found);
                }
                Outcome::Done
            }
            (Action::Stat, _, Ok(Reply::Found(_, inode))) => plan.length(inode.size),
            (_, _, Ok(Reply::Data(data))) => plan.cells(&data),
            (_, _, Ok(Reply::Listing { entries, .. })) => {
                let stamp = |name: &Name| Stamp::parse(str::from_utf8(name.as_bytes()).ok()?);
                process
                    .names
                    .extend(entries.iter().map(|(name, _)| stamp(name).expect("a message")));
                let Some((last, _)) = entries.last() else {
                    return Next::Return(Outcome::Names(std::mem::take(&mut process.names)));
                };
                let op = Op::List { after: last.cookie(), limit: LIST_LIMIT };
                return Next::Call(process.on(call.file, op));
            }
            (_, _, Ok(_)) => Outcome::Done,
            (_, _, Err(errno)) => Outcome::from_errno(errno.0),
        };
        Next::Return(outcome)
    }

    fn end_step(&mut self, writer: u32, outcome: Outcome) {
        let process = self.process_mut(writer);
        let (step, began) = process.step.zip(process.began).expect("a step is under way");
        process.client.observe(step, &outcome);
        let (who, duty) = (process.who, process.duty);
        if step.action == Action::Open && outcome != Outcome::Done {
            self.release(writer, step.file);
        }
        self.record(who, began, step, outcome);
        let operation = &self.history.operations.last().expect("it was just recorded").clone();
        self.check_against_sick_disks(operation);
        let is_excused = || match duty {
            Duty::Work(_) => true,
            Duty::Audit => self.failed_behind_a_stall(operation),
            Duty::Demand => false,
        };
        if operation.outcome.is_in_doubt() && !is_excused() {
            self.failure.get_or_insert(Failure::Refused(operation.clone()));
        }
        self.plan_step(writer);
    }

    fn record(&mut self, by: history::Process, began: Time, step: Step, outcome: Outcome) {
        let [start, end] = [began, self.now()].map(|time| time.as_nanos() as u64);
        let operation = Operation { by, start, end, step, outcome };
        trace!(self, "{operation}");
        self.history.operations.push(operation);
    }
}

fn name(file: File) -> Name {
    Name::new(file.name().as_bytes()).expect("the workload's names are valid")
}

fn creation(name: &Name, kind: Kind) -> Op {
    let mode = if kind == Kind::Directory { 0o700 } else { 0o600 };
    Op::Create(Create { name: name.clone(), kind, mode, device: 0, target: Bytes::new() })
}
