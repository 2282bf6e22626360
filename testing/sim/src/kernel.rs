//! The simulated kernel: the state between a machine's processes and its daemon, which outlives the
//! daemon. It holds the queued calls, the writes in the process logs, and the permits to log.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use emberfs_cache::Source;
use emberfs_types::{
    Answer, Arrival, Call, CallId, Epoch, Errno, FileId, Handle, Instant, NodeId, Op, ProcessId,
    Reply, ShardId, VolumeId,
};

use crate::daemon::Engine;
use crate::event_queue::Time;
use crate::killings::Dying;
use crate::programs::{SharedTable, flush, is_program};
use crate::world::{Event, World};
use crate::{Failure, Path};

/// How long the supervisor lets calls wait for a daemon.
pub const OUTAGE: Duration = Duration::from_secs(3);

/// R11.
const DEADLINE: Duration = Duration::from_secs(5);

/// A call that began this much before another should not lose its turn to it.
const HEAD_START: Duration = Duration::from_secs(1);

pub enum Request {
    Call(CallId, Box<Call>),
    Interrupt(CallId),
    Exit(ProcessId),
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Call(id, call) => {
                let Call { caller, file, handle, op, arrival } = &**call;
                let (pid, volume, inode) = (caller.process.pid, file.volume, file.inode);
                write!(f, "call {id} by {pid} on {volume}:{inode} {handle:?} {arrival:?} {op:?}")
            }
            Self::Interrupt(id) => write!(f, "to interrupt call {id}"),
            Self::Exit(process) => write!(f, "to forget {}", process.pid),
        }
    }
}

/// What a shard last published to its processes.
#[derive(Default)]
pub struct Notices {
    pub permits: BTreeMap<VolumeId, (Epoch, Instant)>,
    pub fenced: Vec<ProcessId>,
}

struct Unanswered {
    call: Call,
    since: Time,
    is_taken: bool,
    is_interrupted: bool,
}

impl Unanswered {
    fn is_awaited(&self) -> bool {
        !matches!(self.call.arrival, Arrival::Logged(_)) && self.call.op != Op::Release
    }
}

#[derive(Default)]
pub struct Kernel {
    pub notices: BTreeMap<ShardId, Notices>,
    /// The closes that the supervisor has failed, for the next daemon.
    pub refused_closes: Vec<(ProcessId, Handle, Instant)>,
    /// How often the clock has stopped.
    pub pauses: u32,
    /// The processes that log.
    pub loggers: BTreeSet<ProcessId>,
    /// The descriptors through which each shard lets them log.
    pub write_tokens: BTreeSet<(ShardId, Handle)>,
    /// The unanswered calls that wait in the library, in the scenarios that kill their processes.
    pub through_library: BTreeSet<CallId>,
    /// The unanswered calls that are on whole paths.
    pub walks: BTreeMap<CallId, emberfs_walk::PathOp>,
    pub table: SharedTable,
    pub dying: BTreeMap<ProcessId, Dying>,
    /// Until when no daemon was running, or it was frozen.
    pub stopped_until: Time,
    /// When a logged write was last made.
    logged_at: Time,
    requests: [Vec<Request>; ShardId::COUNT],
    unanswered: BTreeMap<CallId, Unanswered>,
}

impl Kernel {
    /// Takes a shard's requests, except for the calls that are left to the next daemon.
    pub fn take(&mut self, shard: ShardId, postpones: impl Fn(&Call) -> bool) -> Vec<Request> {
        let mut requests = std::mem::take(&mut self.requests[shard.index()]);
        requests.retain(|it| !matches!(it, Request::Call(_, call) if postpones(call)));
        for request in &requests {
            if let Request::Call(id, _) = request {
                self.unanswered.get_mut(id).expect("it has not been read yet").is_taken = true;
            }
        }
        requests
    }

    /// Puts every unanswered call to a new daemon. Returns how many the last had taken.
    pub fn resend(&mut self) -> u64 {
        let mut repeats = 0;
        // Nobody repeats the call of a process that has been killed.
        self.unanswered.retain(|id, it| {
            let process = &it.call.caller.process;
            let is_alive = self.loggers.contains(process) && !self.dying.contains_key(process);
            is_alive || !it.is_awaited() || !self.through_library.contains(id)
        });
        self.requests = Default::default();
        for (&id, Unanswered { call, is_taken, is_interrupted, .. }) in &mut self.unanswered {
            if *is_taken && call.arrival == Arrival::Waiting {
                call.arrival = Arrival::Repeated;
                repeats += 1;
            }
            let requests = &mut self.requests[ShardId::of(call.file.volume).index()];
            requests.push(Request::Call(id, Box::new(call.clone())));
            requests.extend(is_interrupted.then_some(Request::Interrupt(id)));
        }
        repeats
    }

    pub fn notices_of(&self, engine: &Engine) -> Notices {
        if self.loggers.is_empty() {
            return Notices::default();
        }
        let permit = |volume| Some((volume, engine.permit(volume)?));
        Notices {
            permits: engine.holders().filter_map(|(volume, _)| permit(volume)).collect(),
            fenced: self.loggers.iter().copied().filter(|&it| engine.is_fenced(it)).collect(),
        }
    }

    pub fn exit(&mut self, process: ProcessId) {
        self.loggers.remove(&process);
        for requests in &mut self.requests {
            requests.push(Request::Exit(process));
        }
    }

    /// The open file for which an answer brings a write token.
    pub fn token_after(
        &self,
        id: CallId,
        answer: &Answer,
        engine: &mut impl Source,
    ) -> Option<(FileId, Handle)> {
        let Call { caller, file, handle, op, arrival } = &self.unanswered.get(&id)?.call;
        let handle = handle.filter(|_| self.loggers.contains(&caller.process))?;
        let (&file, is_allowed) = match (op, answer, arrival) {
            (Op::Write(_), Ok(_), Arrival::Waiting) => (file, engine.allow_logging(*file)),
            (Op::Create(_), Ok(Reply::Found(new, _)), _) => (new, engine.allow_logging(*new)),
            // Every other open stands for one that is only for appending.
            (Op::Open { .. }, Ok(reply), _) if handle.0.is_multiple_of(2) => {
                let file = if let Reply::Found(walked_to, _) = reply { walked_to } else { file };
                (file, engine.allow_first_logged_write(caller.process, *file))
            }
            _ => return None,
        };
        is_allowed.then_some((file, handle))
    }

    pub fn is_fsync(&self, id: CallId) -> bool {
        self.unanswered[&id].call.op == Op::Sync
    }

    /// Whether a write to a file has returned, and is still in its process's log.
    pub fn has_logged_write(&self, file: FileId) -> bool {
        self.unanswered.values().any(|Unanswered { call, is_taken, .. }| {
            call.file == file && matches!(call.arrival, Arrival::Logged(_)) && !is_taken
        })
    }

    /// Whether any shard has yet to take a call that a process has made through the library.
    pub fn has_undrained_call(&self, process: ProcessId) -> bool {
        self.requests.iter().flatten().any(|it| {
            matches!(it, Request::Call(id, call)
                if call.caller.process == process && self.through_library.contains(id))
        })
    }

    pub fn is_unanswered(&self, id: CallId) -> bool {
        self.unanswered.contains_key(&id)
    }

    /// Whether a daemon has yet to answer a call that it has taken, or to take a logged write.
    pub fn is_owed_answers(&self) -> bool {
        let is_owed =
            |it: &Unanswered| it.is_taken || matches!(it.call.arrival, Arrival::Logged(_));
        self.unanswered.values().any(is_owed)
    }

    pub fn is_idle(&self) -> bool {
        self.unanswered.is_empty()
    }
}

impl World {
    pub fn call(&mut self, node: NodeId, call: Call) -> CallId {
        let (id, since) = (CallId(self.next_serial().into()), self.now());
        let machine = self.machine_mut(node);
        let shard = ShardId::of(call.file.volume);
        machine.kernel.requests[shard.index()].push(Request::Call(id, Box::new(call.clone())));
        let unanswered = Unanswered { call, since, is_taken: false, is_interrupted: false };
        machine.kernel.unanswered.insert(id, unanswered);
        if machine.daemon.is_none() {
            self.queue.after(OUTAGE, Event::Outage(node));
        }
        self.wake_shard(node, shard);
        id
    }

    pub fn call_through_library(&mut self, node: NodeId, call: Call) -> CallId {
        let id = self.call(node, call);
        self.machine_mut(node).kernel.through_library.insert(id);
        id
    }

    pub fn interrupt(&mut self, node: NodeId, id: CallId) {
        let kernel = &mut self.machine_mut(node).kernel;
        if let Some(unanswered) = kernel.unanswered.get_mut(&id) {
            unanswered.is_interrupted = true;
            let shard = ShardId::of(unanswered.call.file.volume);
            kernel.requests[shard.index()].push(Request::Interrupt(id));
            self.coverage[Path::Interrupts] += 1;
            self.wake_shard(node, shard);
        }
    }

    pub fn answer(&mut self, node: NodeId, id: CallId, answer: Answer) {
        trace!(self, "node {node} answers call {id}: {answer:?}");
        let now = self.now();
        let kernel = &mut self.machine_mut(node).kernel;
        let unanswered = kernel.unanswered.remove(&id).expect("a call is answered once");
        kernel.through_library.remove(&id);
        kernel.walks.remove(&id);
        if matches!(unanswered.call.arrival, Arrival::Logged(_)) && answer.is_ok() {
            kernel.logged_at = now;
        }
        if !unanswered.is_awaited() {
            return;
        }
        // The history excuses a call whose node was stopped at any time. This excuses only that time.
        let Unanswered { call, since, .. } = unanswered;
        let waited = now.saturating_sub(since.max(kernel.stopped_until));
        let [from, to] = [now.saturating_sub(waited), now].map(|it| it.as_nanos() as u64);
        let counted = || Duration::from_nanos(self.history.counted(call.file.volume.0, from..to));
        let is_late = waited > DEADLINE && counted() > DEADLINE;
        if is_late && !matches!(call.op, Op::Lock { wait: true, .. }) {
            let call = Request::Call(id, Box::new(call.clone())).to_string();
            self.failure.get_or_insert(Failure::Late { node, call, waited, at: now });
        }
        if is_program(call.caller.process) {
            return self.answer_program(&call, answer);
        } else if !self.processes.contains_key(&call.caller.process.pid) {
            return self.answer_the_dead(node, id, &call, &answer);
        }
        self.check_turns(node, id, &call, since, &answer);
        self.continue_step(&call, answer);
    }

    /// A slow disk may have too little room for everyone. But no call may wait until it fails while
    /// the primary makes a change that another node asked for well after it, and long before its end.
    fn check_turns(&mut self, node: NodeId, id: CallId, call: &Call, since: Time, answer: &Answer) {
        let (volume, at) = (call.file.volume, self.now());
        if self.is_harmed {
            return;
        } else if call.op.changes_names() && answer.is_ok() {
            return self.served.push((volume, node, since..at));
        }
        // A call joins the queue only once the logged writes before it have had their turns.
        let since = since.max(self.machine(node).kernel.logged_at);
        let is_preferred = |(place, other, wait): &&(VolumeId, NodeId, Range<Time>)| {
            (*place, *other != node) == (volume, true)
                && since + HEAD_START < wait.start
                && wait.end + HEAD_START < at
        };
        let is_fair_race = |wait: &Range<Time>| self.was_just_promoted(volume, wait.end);
        if *answer == Err(Errno::EIO)
            && let Some(&(_, other, _)) =
                self.served.iter().filter(is_preferred).find(|it| !is_fair_race(&it.2))
        {
            let call = Request::Call(id, Box::new(call.clone())).to_string();
            self.failure.get_or_insert(Failure::Starved { node, other, call, at });
        }
    }

    /// Whether the volume's primary had taken over so shortly before `then`, that it could not yet have
    /// heard another node's call. That takes four messages.
    fn was_just_promoted(&self, volume: VolumeId, then: Time) -> bool {
        let mut promotions = self.nodes().filter_map(|node| {
            let machine = self.machine(node);
            let copies = machine.daemon.as_ref()?.status().replication.volumes;
            let promoted = copies.into_iter().find(|copy| copy.volume == volume)?.promoted?;
            self.now().checked_sub(machine.clock.read(self.now()) - promoted)
        });
        promotions.any(|at| (at..at + 4 * self.setup.latency).contains(&then))
    }

    /// While there is no daemon, the supervisor fails the calls that have waited long enough.
    pub fn refuse_calls(&mut self, node: NodeId) {
        if self.life(node).is_some() {
            return;
        }
        let now = self.now();
        let unanswered = self.machine(node).kernel.unanswered.iter();
        let late = unanswered.filter(|(_, it)| it.is_awaited() && now >= it.since + OUTAGE);
        for id in late.map(|(&id, _)| id).collect::<Vec<_>>() {
            let machine = self.machine_mut(node);
            let Call { caller, handle, op, .. } = &machine.kernel.unanswered[&id].call;
            let closed =
                handle.filter(|_| is_program(caller.process) && *op == flush(caller.process));
            let close = closed.map(|it| (caller.process, it, machine.clock.read(now)));
            machine.kernel.refused_closes.extend(close);
            self.answer(node, id, Err(Errno::EIO));
        }
    }
}
