//! Stands for the parts of the daemon that tell an engine about processes. No other file of the programs
//! names the engine.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use emberfs_engine::{Close, Host, HostEvent, Inspection, Search, SharedLock, Sighting, Unrelated};
use emberfs_types::descent::{Descent, Flag, Observed, Occasion, Parentage, Relative, Unknown};
use emberfs_types::{Answer, Call, CallId, Instant, NodeId, ProcessId, ShardId};
use rand::Rng;

use super::system_calls::{flush, locks_of, own_locks};
use super::table::{ProcessTable, TICK, Task};
use super::{SharedTable, is_program};
use crate::daemon::{Engine, Input, Life};
use crate::world::{Event, World};

/// The time that a look at `/proc` waits for its thread. Its result waits about as long, and a search's far longer.
pub const SEARCH: Duration = Duration::from_millis(2);

/// How much longer a look takes if it hangs.
const HUNG: u32 = 30;

/// The start of the tick in which a process was born.
fn earliest_birth(task: &Task) -> Instant {
    Instant(task.born.0 - task.born.0 % TICK.as_nanos() as u64)
}

/// A bug in a daemon's view of its processes, by which the tests show that the oracle can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Misreport {
    /// No process has a parent, so that a lock has only its holders.
    NoParents,
    /// Each was started by its present parent, so that a lock lacks its holders' orphans.
    NoOrphans,
    /// Each has only just been born, so that a lock has its holders' elder children too.
    LateBirths,
}

impl SharedTable {
    pub fn host(&self) -> Arc<dyn Host> {
        Arc::new(self.clone())
    }

    /// Has a program's exit reported to the present daemon. Returns whether it is running.
    pub fn watch(&self, process: ProcessId) -> bool {
        self.lock().tasks.get_mut(&process).map(|it| it.is_watched = true).is_some()
    }

    pub fn forget_watches(&self) {
        self.lock().tasks.values_mut().for_each(|it| it.is_watched = false);
    }
}

/// As `emberfs_host::ancestry::parentage`.
fn parentage(table: &mut ProcessTable, process: ProcessId) -> Option<Parentage> {
    let parent = table.tasks.get(&process)?.parent;
    if table.misreport == Some(Misreport::NoParents) {
        return Some(Parentage::default());
    }
    let relative = |process| {
        let Task { session, marks, .. } = table.tasks[&process];
        Relative { process, session, marks }
    };
    let parent = parent.map(relative).unwrap_or_default();
    let seen = relative(process).parentage(&parent);
    if table.misreport == Some(Misreport::NoOrphans) {
        return Some(Parentage { parent: seen.parent, ..Parentage::default() });
    }
    table.doubted.extend((seen.descent != Descent::Direct).then_some(process));
    Some(seen)
}

impl Host for SharedTable {
    fn parentage(&self, process: ProcessId) -> Observed<Parentage> {
        if !is_program(process) {
            return Unrelated.parentage(process);
        }
        let table = &mut *self.lock();
        table.look().map(|()| parentage(table, process))
    }

    fn mark(&self, process: ProcessId, occasion: Occasion) -> Result<Flag, Unknown> {
        self.lock().mark(process, occasion)
    }

    fn newest_rank(&self) -> Option<u64> {
        self.lock().tasks.keys().map(|it| it.started).max()
    }

    fn start(&self, process: ProcessId) -> Option<Instant> {
        let born = self.lock().tasks.get(&process).map(earliest_birth);
        born.or_else(|| Unrelated.start(process))
    }

    fn is_exiting(&self, process: ProcessId) -> bool {
        is_program(process) && self.lock().tasks.get(&process).is_none_or(|it| it.is_exiting)
    }
}

/// What an engine wants to know from `/proc`.
#[derive(Clone, Debug)]
pub enum Look {
    At(Inspection),
    Around(Search),
}

impl Look {
    pub fn answered(self, mut sightings: Vec<Sighting>) -> HostEvent {
        match self {
            Self::At(inspection) => HostEvent::Inspected(inspection, sightings.remove(0)),
            Self::Around(search) => HostEvent::Searched(search, sightings),
        }
    }
}

fn sight(
    table: &mut ProcessTable,
    process: ProcessId,
    locks: &[SharedLock],
    now: Instant,
) -> Sighting {
    let parentage = parentage(table, process);
    let task = table.tasks.get(&process).filter(|it| !it.is_exiting);
    let has = |lock: &&SharedLock| task.is_some_and(|it| it.descriptors.contains(&lock.handle));
    let is_shared = |lock: &&SharedLock| lock.owner.is_none_or(|it| it == locks_of(lock.handle));
    let (shares, unshared): (Vec<&SharedLock>, Vec<_>) =
        locks.iter().filter(has).partition(is_shared);
    let [shares, unshared] = [shares, unshared].map(|all| all.iter().map(|it| it.handle).collect());
    let is_late = table.misreport == Some(Misreport::LateBirths);
    let born = task.map(|it| if is_late { now } else { earliest_birth(it) + TICK });
    Sighting { process, parentage, born, rank: process.started, shares, unshared }
}

/// The closes that a shard is serving. Each first drops its process's locks, and then waits for its changes.
#[derive(Default)]
pub struct Closes {
    unlocking: BTreeMap<CallId, Close>,
    ended: VecDeque<(CallId, Answer)>,
}

impl Closes {
    /// Looks at a request before it is admitted. Returns whether that has dealt with it.
    pub fn intercept(
        &mut self,
        id: CallId,
        call: &Call,
        now: Instant,
        engine: &mut Engine,
    ) -> bool {
        let process = call.caller.process;
        if !is_program(process) || call.op != flush(process) {
            return false;
        }
        let close = Close { process, open: call.handle.map(|it| (call.file, it)), began: now };
        if close.open.is_some() {
            engine.handle_host(HostEvent::LockOwner(process, own_locks(process)));
            self.unlocking.insert(id, close);
        } else {
            engine.handle_host(HostEvent::Exiting(process));
            self.ended.extend(engine.handle_close(id, close).map(|it| (id, it)));
        }
        close.open.is_none()
    }

    pub fn owns(&self, id: CallId) -> bool {
        self.unlocking.contains_key(&id)
    }

    pub fn handle_answer(&mut self, id: CallId, answer: Answer, engine: &mut Engine) {
        let close = self.unlocking.remove(&id).expect("it is one of these");
        let answer = if answer.is_ok() { engine.handle_close(id, close) } else { Some(answer) };
        self.ended.extend(answer.map(|it| (id, it)));
    }

    pub fn pop_ended(&mut self) -> Option<(CallId, Answer)> {
        self.ended.pop_front()
    }
}

impl World {
    pub fn look(&mut self, life: Life, shard: ShardId, look: Look) {
        let (table, now) = (self.table(life.node), self.machine(life.node).clock.read(self.now()));
        let table = &mut *table.lock();
        // The daemon repeats a look that fails.
        if table.look().is_err() {
            return self.queue.after(SEARCH, Event::Look(life, shard, look));
        }
        let (sightings, mean) = match &look {
            Look::At(it) => (vec![sight(table, it.process, &it.locks, now)], SEARCH),
            Look::Around(it) => {
                let all: Vec<_> = table.tasks.keys().copied().collect();
                let all = all.into_iter().map(|process| sight(table, process, &it.locks, now));
                let mut found = it.narrow(all.collect());
                found.retain(|it| it.born.is_some());
                (found, SEARCH * self.rng.random_range(1..500))
            }
        };
        let delay = self.about(if table.hangs() { mean * HUNG } else { mean });
        self.queue.after(delay, Event::Input(life, Input::Seen(shard, look, sightings)));
    }

    pub fn report_exit(&mut self, node: NodeId, process: ProcessId) {
        self.machine_mut(node).kernel.exit(process);
        self.wake(node);
    }
}
