//! Carries out programs' acts as Linux does: in its own tables, and by requests to the daemon.

use std::time::Duration;

use bytes::Bytes;
use emberfs_types::{
    AdminOp, Answer, Arrival, Call, CallId, Caller, Create, Errno, FileId, Handle, Kind, Lock,
    LockMode, LockOwner, Name, Op, Ownership, ProcessId, Reply, VolumeId, Write,
};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};

use super::acts::{Act, Target, Use};
use super::oracle::Deed;
use super::{Calling, MOST, USERS};
use crate::event_queue::Time;
use crate::map::junction_name;
use crate::world::{Event, World};

/// More than any log has.
const LOG_MAX: u32 = 1 << 19;

/// An act that is under way.
pub struct SystemCall {
    act: Act,
    began: Time,
    handle: Option<Handle>,
    /// What it appends, or has in the name that it creates.
    number: u64,
    /// At an exit: the closes that are still to be sent, last first.
    closes: Vec<Call>,
}

/// The kernel names a process's own locks by its table of descriptors, which is reused like its pid.
pub fn own_locks(process: ProcessId) -> LockOwner {
    LockOwner::Range(process.pid.into())
}

/// Its name for the `fcntl` locks of an open file description.
pub const fn locks_of(handle: Handle) -> u64 {
    1 << 40 | handle.0
}

/// What the kernel sends for every close of a descriptor.
pub fn flush(process: ProcessId) -> Op {
    let (owner, mode) = (own_locks(process), LockMode::Unlocked);
    Op::Lock { lock: Lock { owner, mode, start: 0, end: Lock::END, pid: 0 }, wait: false }
}

fn creation(name: Name) -> Op {
    Op::Create(Create { name, kind: Kind::File, mode: 0o666, device: 0, target: Bytes::new() })
}

impl World {
    fn request(&self, process: ProcessId, file: FileId, handle: Option<Handle>, op: Op) -> Call {
        let uid = self.table(self.programs.running[&process].node).lock().task(process).uid;
        let caller = Caller { process, uid, ..Caller::default() };
        Call { caller, file, handle, op, arrival: Arrival::Waiting }
    }

    fn system_call(&mut self, process: ProcessId) -> &mut SystemCall {
        self.program(process).call.as_mut().expect("an act is under way")
    }

    /// Any of a process's descriptors for a file.
    fn descriptor(&mut self, process: ProcessId, target: Target) -> Option<(FileId, Handle)> {
        let table = self.table(self.programs.running[&process].node);
        let table = table.lock();
        let own = table.tasks[&process].descriptors.iter().map(|it| (table.descriptions[it], *it));
        let (found, handle) = own.filter(|it| it.0.target == target).choose(&mut self.rng)?;
        Some((found.file, handle))
    }

    /// Whether some process of any machine is in the middle of locking or unlocking through a description.
    fn is_being_locked(&self, handle: Handle) -> bool {
        let mut calls = self.programs.running.values().filter_map(|it| it.call.as_ref());
        calls.any(|it| {
            it.handle == Some(handle) && matches!(it.act, Act::Lock { .. } | Act::Unlock(_))
        })
    }

    pub(super) fn begin_system_call(&mut self, process: ProcessId, act: Act) {
        let (began, number) = (self.now(), self.next_serial().into());
        self.program(process).call =
            Some(SystemCall { act, began, handle: None, number, closes: Vec::new() });
        let call = match act {
            Act::Exit => return self.begin_exit(process),
            Act::Fork | Act::Su | Act::Send(_) | Act::Receive(_) => {
                self.act_in_the_kernel(process, act);
                None
            }
            _ => self.first_request(process, act),
        };
        let Some(mut call) = call else {
            self.program(process).call = None;
            return self.rest(process);
        };
        self.system_call(process).handle = call.handle;
        let node = self.program(process).node;
        if let Some(arrival) = self.permit_for(node, &call).filter(|_| self.is_lazy(&call)) {
            call.arrival = arrival;
            self.coverage[crate::Path::LoggedWrites] += 1;
            self.call_through_library(node, call);
            return self.end_system_call(process, Ok(Reply::Done), true);
        }
        let id = self.send_request(call);
        // Programs take their locks in any order, so each wait needs an end.
        if let Act::Lock { wait: true, .. } = act {
            let patience = self.about(Duration::from_millis(500));
            self.queue.after(patience, Event::Interrupt(node, id));
        }
    }

    fn is_lazy(&self, call: &Call) -> bool {
        let program = &self.programs.running[&call.caller.process];
        let known = call.handle.and_then(|handle| {
            self.table(program.node).lock().descriptions.get(&handle).map(|it| it.is_lazy)
        });
        let act = program.call.as_ref().expect("an act is under way").act;
        let is_of_a_log = matches!(act, Act::Open(it) | Act::Append(it) | Act::Sync(it) if it.purpose == Use::Log);
        is_of_a_log && known.unwrap_or(program.has_library)
    }

    fn send_request(&mut self, call: Call) -> CallId {
        let node = self.program(call.caller.process).node;
        if self.is_lazy(&call) {
            self.call_through_library(node, call)
        } else {
            self.call(node, call)
        }
    }

    /// The first request of an act, unless the act is to be skipped.
    fn first_request(&mut self, process: ProcessId, act: Act) -> Option<Call> {
        let (number, top) = (self.system_call(process).number, FileId::root_of);
        let (file, handle, op) = match act {
            Act::Open(Target { volume, .. }) if volume != VolumeId::ROOT => {
                (FileId::ROOT, None, Op::Lookup(junction_name(volume)))
            }
            Act::Open(target) => (FileId::ROOT, None, Op::Lookup(target.name())),
            Act::Close(target) => {
                let (_, handle) = self.descriptor(process, target)?;
                return Some(self.let_go(process, handle));
            }
            Act::Append(target) | Act::Sync(target) | Act::ReadBack(target) => {
                let (file, handle) = self.descriptor(process, target)?;
                let data = number.to_le_bytes().to_vec().into();
                let op = match act {
                    Act::Sync(_) => Op::Sync,
                    Act::ReadBack(_) => Op::Read { offset: 0, len: LOG_MAX },
                    _ => Op::Write(Write { offset: None, data, sync: false, drop_setid: false }),
                };
                (file, Some(handle), op)
            }
            Act::Lock { target, wait } => return self.lock_request(process, target, Some(wait)),
            Act::Unlock(target) => return self.lock_request(process, target, None),
            Act::Create(volume) => {
                let name = Name::new(format!("made-{number}").as_bytes()).expect("it is valid");
                (top(volume), None, creation(name))
            }
            Act::Start(volume) => (top(volume), None, Op::Admin(AdminOp::Start(Ownership::ROOT))),
            Act::Prepare(target) => (top(target.volume), None, creation(target.name())),
            Act::Send(_) | Act::Receive(_) | Act::Fork | Act::Su | Act::Exit => return None,
        };
        Some(self.request(process, file, handle, op))
    }

    /// Asks for a lock that the owner lacks, with or without a wait, or else gives up one that it has.
    fn lock_request(&mut self, by: ProcessId, lock: Target, wait: Option<bool>) -> Option<Call> {
        let (file, handle) = match lock.purpose {
            Use::LockFile => (FileId::root_of(lock.volume), None),
            _ => self.descriptor(by, lock).map(|(file, handle)| (file, Some(handle)))?,
        };
        if handle.is_some_and(|it| self.is_being_locked(it))
            || self.programs.oracle.holds(by, lock, handle) == wait.is_some()
        {
            return None;
        }
        if wait.is_none() {
            self.programs.oracle.unlocks(by, lock, handle, self.queue.now());
            self.program(by).lock_files.retain(|&it| it != lock);
        }
        let mode = if wait.is_some() { LockMode::Exclusive } else { LockMode::Unlocked };
        let of = |owner| Op::Lock {
            lock: Lock { owner, mode, start: 0, end: Lock::END, pid: by.pid },
            wait: wait == Some(true),
        };
        let op = match (lock.purpose, handle) {
            (Use::Flock, Some(handle)) => of(LockOwner::Flock(handle)),
            (Use::OfdLock, Some(handle)) => of(LockOwner::Range(locks_of(handle))),
            (_, Some(_)) => of(own_locks(by)),
            _ if wait.is_some() => creation(lock.name()),
            _ => Op::Remove { name: lock.name(), directory: false },
        };
        Some(self.request(by, file, handle, op))
    }

    /// Takes a descriptor from a process. Gives the request that the kernel sends for every close.
    fn let_go(&mut self, process: ProcessId, handle: Handle) -> Call {
        let table = self.table(self.programs.running[&process].node);
        table.lock().task(process).descriptors.remove(&handle);
        self.programs.oracle.closes(process, handle, &table.lock(), self.queue.now());
        let file = table.lock().descriptions[&handle].file;
        self.request(process, file, Some(handle), flush(process))
    }

    /// Drops a reference to a description. Nobody waits for the request that follows the last.
    fn put(&mut self, process: ProcessId, handle: Handle) {
        let node = self.program(process).node;
        let Some(file) = self.table(node).lock().put(handle) else { return };
        let (caller, handle) = (Caller::default(), Some(handle));
        self.call(node, Call { caller, file, handle, op: Op::Release, arrival: Arrival::Waiting });
    }

    /// Does what the daemon hears nothing of.
    fn act_in_the_kernel(&mut self, process: ProcessId, act: Act) {
        let node = self.program(process).node;
        let (table, started) = (self.table(node), self.next_serial().into());
        match act {
            Act::Fork if table.lock().tasks.len() < MOST => {
                let child =
                    table.lock().fork(process, started, self.machine(node).clock.read(self.now()));
                trace!(self, "{process:?} forks {child:?}");
                self.coverage.forks += 1;
                self.programs.oracle.forked(process, child, &table.lock(), self.queue.now());
                let own = self.targets_of(process);
                let script = self.programs.habits.after_fork(&own, &mut self.rng);
                self.begin_program(child, node, Calling::Free, script);
            }
            // `su` is a new program, which has no children yet.
            Act::Su if table.lock().children(process).next().is_none() => {
                let uid = *USERS.choose(&mut self.rng).expect("there are users");
                trace!(self, "{process:?} becomes user {uid}");
                let mut table = table.lock();
                let task = table.task(process);
                (task.uid, task.marks.mark, task.marks.earlier) = (uid, None, None);
            }
            Act::Send(target) => {
                let Some((_, handle)) = self.descriptor(process, target) else { return };
                let may_take = |id: &&ProcessId| {
                    let task = &table.lock().tasks[*id];
                    !(task.is_exiting
                        || task.descriptors.contains(&handle)
                        || task.inbox.contains(&handle))
                };
                let running = self.programs.running.iter();
                let others =
                    running.filter(|(_, it)| (it.node, it.calling) == (node, Calling::Free));
                let Some(&to) = others.map(|it| it.0).filter(may_take).choose(&mut self.rng) else {
                    return;
                };
                trace!(self, "{process:?} sends {handle:?} to {to:?}");
                table.lock().send(handle, to);
                self.program(to).script.push_back(Act::Receive(handle));
            }
            Act::Receive(handle) => {
                trace!(self, "{process:?} receives {handle:?}");
                self.coverage.passed_descriptors += 1;
                let mut table = table.lock();
                let task = table.task(process);
                task.inbox.retain(|&it| it != handle);
                task.descriptors.insert(handle);
                self.programs.oracle.shares(process, handle);
            }
            _ => {}
        }
    }

    /// All descriptors vanish at once, and are then closed one by one. The library's exit guards are among them.
    fn begin_exit(&mut self, process: ProcessId) {
        let (table, now) = (self.table(self.programs.running[&process].node), self.now());
        trace!(self, "{process:?} exits");
        table.lock().task(process).is_exiting = true;
        let (descriptors, inbox) = {
            let mut table = table.lock();
            let task = table.task(process);
            (task.descriptors.clone(), std::mem::take(&mut task.inbox))
        };
        for handle in inbox {
            self.programs.oracle.closes(ProcessId::default(), handle, &table.lock(), now);
            self.put(process, handle);
        }
        for lock in std::mem::take(&mut self.program(process).lock_files) {
            self.programs.oracle.unlocks(process, lock, None, now);
        }
        let mut closes: Vec<_> =
            descriptors.into_iter().map(|it| self.let_go(process, it)).collect();
        let has_library = self.program(process).has_library;
        for volume in (0..self.setup.plan.volumes).filter(|_| has_library) {
            closes.push(self.request(
                process,
                FileId::root_of(VolumeId(volume)),
                None,
                flush(process),
            ));
        }
        closes.shuffle(&mut self.rng);
        self.system_call(process).closes = closes;
        self.go_on_exiting(process);
    }

    fn go_on_exiting(&mut self, process: ProcessId) {
        if let Some(close) = self.system_call(process).closes.pop() {
            self.send_request(close);
            return;
        }
        let node = self.programs.running.remove(&process).expect("it is running").node;
        trace!(self, "{process:?} has exited");
        self.programs.oracle.orphans.extend(self.table(node).lock().children(process));
        self.machine_mut(node).kernel.loggers.remove(&process);
        if self.table(node).lock().reap(process).is_watched {
            self.report_exit(node, process);
        }
    }

    pub fn answer_program(&mut self, call: &Call, answer: Answer) {
        let process = call.caller.process;
        let act = self.system_call(process).act;
        let next = match (act, &call.op, &answer) {
            (Act::Exit | Act::Close(_), ..) => {
                call.handle.inspect(|&handle| self.put(process, handle));
                if act == Act::Exit {
                    return self.go_on_exiting(process);
                }
                None
            }
            (Act::Open(target), Op::Lookup(name), &Ok(Reply::Found(found, _))) => {
                Some(if *name == target.name() {
                    let handle = Handle(self.next_serial().into());
                    self.request(process, found, Some(handle), Op::Open { access: 6 })
                } else {
                    self.request(process, found, None, Op::Lookup(target.name()))
                })
            }
            (Act::Open(target), Op::Open { .. }, Ok(_)) => {
                let (open, is_lazy) = (call.handle.map(|it| (call.file, it)), self.is_lazy(call));
                let (table, now) = (self.table(self.programs.running[&process].node), self.now());
                table.lock().open(process, open.expect("it opens"), target, now, is_lazy);
                self.system_call(process).handle = call.handle;
                None
            }
            (Act::ReadBack(target), _, Ok(Reply::Data(data))) => {
                let records = data.as_chunks().0.iter().copied().map(u64::from_le_bytes);
                self.programs.oracle.logs.insert(target, records.collect());
                None
            }
            _ => None,
        };
        match next {
            Some(call) => drop(self.send_request(call)),
            None => self.end_system_call(process, answer, false),
        }
    }

    fn end_system_call(&mut self, process: ProcessId, answer: Answer, is_logged: bool) {
        let program = self.programs.running.get_mut(&process).expect("it is running");
        let SystemCall { act, began, handle, number, .. } =
            program.call.take().expect("an act is under way");
        let (node, table) =
            (program.node, self.machines[program.node.0 as usize - 1].kernel.table.lock());
        let has_failed = answer == Err(Errno::EIO);
        let during = began..self.queue.now();
        let deed = Deed { node, process, act, handle, during, has_failed };
        trace!(self, "{deed:?} as number {number}: {answer:?}");
        let oracle = &mut self.programs.oracle;
        match act {
            Act::Lock { target, .. } if answer.is_ok() || has_failed => {
                oracle.locked(&deed, target, &table);
                program.lock_files.extend(Some(target).filter(|it| it.purpose == Use::LockFile));
            }
            Act::Append(_) | Act::Create(_) if answer.is_ok() || has_failed => {
                oracle.changed(number, &deed, is_logged, &table);
            }
            _ => {}
        }
        oracle.done(deed);
        drop(table);
        match (program.calling, answer, act) {
            (_, Ok(_), _) => {}
            (Calling::Rival, ..) => program.script.clear(),
            // A read that has failed may go on failing through the same descriptor.
            (Calling::Errand, _, Act::ReadBack(log)) => {
                for it in [act, Act::Open(log), Act::Close(log)] {
                    program.script.push_front(it);
                }
            }
            (Calling::Errand, Err(Errno::EIO), _) => program.script.push_front(act),
            // Most programs give up on a descriptor that has failed.
            (Calling::Free, Err(Errno::EIO), Act::Append(log)) if self.rng.random() => {
                program.script.extend([Act::Close(log), Act::Open(log)]);
            }
            _ => {}
        }
        self.rest(process);
    }
}
