//! Programs with whole lives, in the scenarios that [ask for them](crate::Scenario::forking).
//!
//! The [workers](crate::process) each keep to themselves. These fork, exit and leave orphans, inherit
//! descriptors and pass them over sockets, take locks of every kind, and find their files through junctions.
//! The [oracle] then says whether a lock's family was stopped when the lock was lost, and nobody else was.

mod acts;
pub mod host;
mod oracle;
mod system_calls;
mod table;

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use emberfs_types::{NodeId, ProcessId, VolumeId};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::Failure;
use crate::world::{Event, World};
use acts::{Act, Habits, Target, Use};
use oracle::Oracle;
use system_calls::SystemCall;
pub use system_calls::flush;
use table::{PIDS, ProcessTable, Quirks};

/// The patterns of the names of lock files.
pub const LOCK_FILES: &[&str] = &["LockFile-*.lock"];

/// Init starts a program on a machine that has fewer than the first, and `fork` fails at the second.
const FEWEST: usize = 6;
const MOST: usize = 18;

const USERS: [u32; 3] = [0, 1001, 1002];

/// The mean time between two rivals, or two of init's children.
const SPAWN_EVERY: Duration = Duration::from_millis(60);

/// How long the programs go on after the faults. That reaches beyond the time in which anyone's call may fail.
const AFTERMATH: Duration = Duration::from_secs(10);

pub const fn is_program(process: ProcessId) -> bool {
    PIDS.start <= process.pid && process.pid < PIDS.end
}

/// A machine's tables, which its daemon can look at.
#[derive(Clone, Default)]
pub struct SharedTable(Arc<Mutex<ProcessTable>>);

impl SharedTable {
    fn lock(&self) -> MutexGuard<'_, ProcessTable> {
        self.0.lock().expect("a panic ends the run")
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Calling {
    /// Follows its habits.
    Free,
    /// Exits at the end of its script, or at the first act that does not succeed.
    Rival,
    /// Repeats each act of its script until that succeeds.
    Errand,
}

struct Program {
    node: NodeId,
    calling: Calling,
    script: VecDeque<Act>,
    /// Whether it runs under the library, and so opens its logs lazily.
    has_library: bool,
    lock_files: Vec<Target>,
    call: Option<SystemCall>,
}

#[derive(Default)]
pub struct Programs {
    running: BTreeMap<ProcessId, Program>,
    habits: Habits,
    pub oracle: Oracle,
}

impl Programs {
    pub fn have_ended(&self) -> bool {
        self.running.is_empty()
    }
}

impl World {
    fn program(&mut self, process: ProcessId) -> &mut Program {
        self.programs.running.get_mut(&process).expect("it is running")
    }

    fn table(&self, node: NodeId) -> SharedTable {
        self.machine(node).kernel.table.clone()
    }

    fn logs(&self) -> Vec<Target> {
        let of = |volume| {
            let nodes = self.nodes().map(Some).chain([None]);
            nodes.map(move |node| Target::log(VolumeId(volume), node))
        };
        (0..self.setup.plan.volumes).flat_map(of).collect()
    }

    /// Starts the volumes, and makes the programs' files.
    pub fn prepare_programs(&mut self) {
        let volumes = self.setup.plan.volumes;
        self.programs.habits = Habits::draw(volumes, &mut self.rng);
        let locks = self.programs.habits.locks.iter().filter(|it| it.purpose != Use::LockFile);
        let files = locks.copied().chain(self.logs()).map(Act::Prepare);
        let script = (1..volumes).map(|volume| Act::Start(VolumeId(volume))).chain(files).collect();
        self.spawn_program(NodeId(1), Calling::Errand, script);
    }

    /// Starts a rival or a program somewhere, and goes on doing so until the run winds down.
    pub fn run_init(&mut self) {
        if !(self.setup.has_programs && self.is_hiring) {
            return;
        }
        let pause = self.about(SPAWN_EVERY);
        self.queue.after(pause, Event::Init);
        let node = NodeId(self.rng.random_range(1..=self.setup.nodes));
        let count = self.table(node).lock().tasks.len();
        if self.machine(node).is_on && count < FEWEST {
            self.spawn_program(node, Calling::Free, Vec::new());
        } else if self.machine(node).is_on
            && count < MOST + FEWEST
            && let Some((_, lock)) =
                self.programs.oracle.held().filter(|it| it.0 != node).choose(&mut self.rng)
        {
            let script = self.programs.habits.rival(lock);
            self.spawn_program(node, Calling::Rival, script);
        }
    }

    fn spawn_program(&mut self, node: NodeId, calling: Calling, script: Vec<Act>) {
        let user = *USERS.choose(&mut self.rng).expect("there are users");
        let uid = if calling == Calling::Errand { 0 } else { user };
        let started = self.next_serial().into();
        let born = self.machine(node).clock.read(self.now());
        let seed = self.setup.plan.seed;
        self.table(node).lock().quirks.get_or_insert_with(|| Quirks::draw(seed));
        let process = self.table(node).lock().spawn(uid, started, born);
        self.programs.oracle.started(process, node, self.queue.now());
        self.table(node).lock().misreport = self.setup.misreport;
        // The node lacks `CAP_SYS_RESOURCE` in every other seed.
        self.table(node).lock().marks_only_root = self.setup.plan.seed % 2 == 1;
        trace!(self, "init starts {process:?} on node {node}, for user {uid}");
        self.begin_program(process, node, calling, script);
    }

    fn begin_program(&mut self, id: ProcessId, node: NodeId, calling: Calling, script: Vec<Act>) {
        let has_library = calling == Calling::Free && self.rng.random_bool(self.setup.logging);
        if has_library {
            self.machine_mut(node).kernel.loggers.insert(id);
        }
        let (script, lock_files) = (script.into(), Vec::new());
        let program = Program { node, calling, script, has_library, lock_files, call: None };
        self.programs.running.insert(id, program);
        self.rest(id);
    }

    /// Lets some time pass before a program's next act. It follows a script without long rests.
    fn rest(&mut self, process: ProcessId) {
        let program = &self.programs.running[&process];
        let rest = if program.calling == Calling::Free && program.script.is_empty() {
            self.programs.habits.rest(self.setup.longest_rest, &mut self.rng)
        } else {
            self.about(Duration::from_micros(200))
        };
        self.queue.after(rest, Event::Act(process));
    }

    /// The files that a program has open, and its lock files.
    fn targets_of(&self, process: ProcessId) -> Vec<Target> {
        let program = &self.programs.running[&process];
        let table = self.machine(program.node).kernel.table.lock();
        let open = table.tasks[&process].descriptors.iter().map(|it| table.descriptions[it].target);
        open.chain(program.lock_files.iter().copied()).collect()
    }

    pub fn act(&mut self, process: ProcessId) {
        let Some(program) = self.programs.running.get(&process) else { return };
        let (node, is_free) = (program.node, program.calling == Calling::Free && self.is_hiring);
        if is_free && program.script.is_empty() {
            let acts = self.programs.habits.choose(node, &self.targets_of(process), &mut self.rng);
            self.program(process).script.extend(acts);
        }
        match self.program(process).script.pop_front() {
            None if is_free => self.rest(process),
            act => self.begin_system_call(process, act.unwrap_or(Act::Exit)),
        }
    }

    /// The node and the volume of some lock that a program holds.
    pub fn any_held_lock(&mut self) -> Option<(NodeId, VolumeId)> {
        self.programs.oracle.held().choose(&mut self.rng).map(|(node, lock)| (node, lock.volume))
    }

    /// Ends a machine's programs where they stand.
    pub fn kill_programs(&mut self, node: NodeId) {
        self.programs.running.retain(|_, it| it.node != node);
        self.programs
            .oracle
            .note_marks(node, &self.machines[node.0 as usize - 1].kernel.table.lock());
        self.programs.oracle.crashed(node, self.queue.now());
    }

    pub fn let_programs_go_on(&mut self) {
        if self.setup.has_programs {
            self.run_until(self.now() + AFTERMATH);
        }
    }

    pub fn read_programs_logs(&mut self) {
        let node = self.nodes().find(|&it| self.machine(it).is_on).expect("a majority is left");
        let script = self.logs().into_iter().flat_map(|it| [Act::Open(it), Act::ReadBack(it)]);
        self.spawn_program(node, Calling::Errand, script.collect());
    }

    /// Asks the oracle, once every program has ended.
    pub fn judge_programs(&mut self) -> Result<(), Failure> {
        for node in self.nodes().collect::<Vec<_>>() {
            let table = self.table(node);
            self.programs.oracle.note_marks(node, &table.lock());
        }
        let (oracle, outages) = (&self.programs.oracle, self.outages());
        if let Some(account) = oracle.late_change(&mut self.coverage) {
            return Err(Failure::Unfenced(account));
        }
        let needless = oracle.needless_error(&outages, &mut self.coverage);
        needless.map_or(Ok(()), |deed| Err(Failure::Stranger(format!("{deed:?}"))))
    }
}
